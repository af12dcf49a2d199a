"""Recognises kinmul's earlier clients, which send no version, and refuses the cohorts that they get wrong."""

from collections.abc import Sequence

from fastapi import Request

from kinmul.errors import Refused
from kinmul.ledger.records.cohorts import UploadRecord

# The steps that they record in a cohort's labels, each with what the user has asked for.
_UNSOUND = {step: f"--{step}" for step in ("align", "absent", "keep", "remove", "mind")}
_UNSOUND |= dict.fromkeys(("train", "unrelated"), "PC-Relate")


def uses_their_library(request: Request) -> bool:
    """So do some programs of the users' own, so it takes a second sign."""
    return request.headers.get("user-agent", "").startswith("python-httpx/")


def refuse_unsound_cohort(request: Request, upload: UploadRecord, steps: Sequence[str]) -> None:
    """The second sign is the steps, which only kinmul's clients record."""
    if not (steps and uses_their_library(request)):
        return
    inherited = max((at for at, step in enumerate(steps) if step == "stored"), default=0)
    asked = [_UNSOUND[step] for step in steps[inherited:] if step in _UNSOUND]
    if upload.base or asked:
        raise Refused(
            "bad-input",
            f"your version of kinmul can give wrong results with {asked[0] if asked else 'an append'}; "
            "upgrade it, and see CHANGELOG.md. A program of your own must name itself in User-Agent",
        )
