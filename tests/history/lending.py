"""Lending a cohort or a result to a visitor, and taking it back. sharing.py judges the record."""

import random
import secrets
from typing import Any

from tests.history import trespass
from tests.history.record import Call
from tests.history.truth import Matrix
from tests.history.user import User

WAYS_BACK = ("unshare", "remove member", "delete group")
Visit = tuple[str, str]  # what was lent, and a path under /v1 that is open only while it is


def ask(visitor: User, op: str, api: str, subject: str, path: str, method: str = "GET") -> Call:
    def act() -> int:
        return trespass.ask(method, f"{api}/{path}", token=visitor.token, timeout_s=15).status_code

    return visitor.recorder.call(op, visitor.name, {"subject": subject, "path": path}, act)


def lend(
    owner: User, visitor: User, subject: str, api: str, draw: random.Random, matrix: Matrix | None = None
) -> list[Visit]:
    """Lend each subject only once, so that nothing can justify a visit after it was taken back."""
    is_job, way_back = subject.startswith("j-"), draw.choice(WAYS_BACK)
    path = f"jobs/{subject}" if is_job else f"cohorts/{subject}"
    client, to, group = owner.client, visitor.name, f"lab-{secrets.token_hex(4)}"

    def thing() -> Any:
        return client.job(subject) if is_job else client.cohort(subject)

    def share() -> None:
        recipient = to if way_back == "unshare" else client.add_to_group(group, to)
        thing().share_with(recipient)

    def take_back() -> None:
        if way_back == "unshare":
            thing().stop_sharing_with(to)
        elif way_back == "remove member":
            client.remove_from_group(group, to)
        else:
            client.delete_group(group)

    def copy() -> str:
        return visitor.client.cohort(subject).filter(maf=0.001).id

    if not owner.recorder.call("lend", owner.name, {"subject": subject}, share).ok:
        return []
    visits = [(subject, path if is_job else f"{path}/labels")]
    ask(visitor, "visit", api, *visits[0])
    ask(
        visitor,
        "overstep",
        api,
        subject,
        *draw.choice([(path, "DELETE"), (f"shares/{subject}/admin", "PUT")]),
    )
    if is_job:
        visitor.read(subject, timeout_s=1, matrix=matrix)
    elif (copied := owner.recorder.call("borrow", to, {"subject": subject}, copy)).ok:
        visits.append((subject, f"cohorts/{copied.got}/labels"))
    owner.recorder.call("take-back", owner.name, {"subject": subject, "how": way_back}, take_back)
    ask(visitor, "visit", api, *visits[-1])
    return visits
