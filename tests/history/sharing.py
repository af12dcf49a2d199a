"""What the record must show of cohorts and results that were lent (docs/sharing.md)."""

from collections.abc import Iterator

from tests.history.record import Call, History


def shares_open_and_close(history: History) -> Iterator[str]:
    """A share works once it is confirmed, and neither it nor a filtered copy outlasts its taking back."""
    for call in history.of("visit", "borrow"):
        subject = call.sent["subject"]
        let_in = call.ok and (call.op == "borrow" or call.got == 200)
        if let_in and history.confirmed("take-back", subject, call.start):
            yield f"let in after it was taken back: {call}"
        ended = history.tried("take-back", subject, call.end) or deleted(history, subject, call.end)
        if call.outcome in ("ok", "not-found") and not let_in and not ended:
            yield f"a share did not work: {call}"
    for call in history.of("overstep"):
        if call.ok and call.got not in (400, 401, 404):
            yield f"acted as the owner: {call}"
    for call in history.of("lend", "take-back"):
        subject = call.sent["subject"]
        inputs = history.inputs(history.jobs[subject].submission) if subject in history.jobs else ()
        foreign = [upload.got["id"] for upload in inputs if upload.user != call.user and call.op == "lend"]
        if call.ok and any(history.confirmed("unshare", cohort, call.start) for cohort in foreign):
            yield f"a colleague's genotypes were passed on: {call}"
        withdrawn = any(
            history.tried("unshare", one, call.end) or deleted(history, one, call.end) for one in foreign
        )
        if call.answered and not call.ok and not withdrawn and not deleted(history, subject, call.end):
            yield f"refused without cause: {call}"


def deleted(history: History, subject: str, before: float) -> bool:
    return history.tried("delete", subject, before) or history.tried("delete-cohort", subject, before)


def all_is_logged(history: History) -> Iterator[str]:
    """The audit log has an entry for each action that was confirmed, and no reader who was not let in."""
    if not (logs := [call for call in history.of("audit-log") if call.ok]):
        yield "the audit log was not read"
        return
    entries = {tuple(entry) for entry in logs[-1].got}
    for action, subject, call in _actions(history):
        if call.end < logs[-1].start and (call.user, action, subject) not in entries:
            yield f"the audit log lacks '{action}' for {call}"
    owners = {job: life.submission.user for job, life in history.jobs.items()}
    owners |= {cohort: call.user for cohort, call in history.cohorts.items() if not call.sent["shared"]}
    for actor, action, subject in entries:
        if (
            action in ("read", "use")
            and owners.get(subject, actor) != actor
            and not history.tried("lend", subject)
        ):
            yield f"the audit log shows that {actor} got at {subject}"


def _actions(history: History) -> Iterator[tuple[str, str, Call]]:
    logged_as = {"read": "read", "delete": "delete", "delete-cohort": "delete", "lend": "share"}
    for call in history.of("upload", "submit", *logged_as):
        if call.sent.get("unsure"):  # a backup was being made
            continue
        if call.ok and call.op == "upload":
            yield "upload", call.got["id"], call
        elif call.ok and call.op == "submit":
            yield from (("use", upload.got["id"], call) for upload in history.inputs(call))
        elif call.ok:
            yield logged_as[call.op], call.target, call
