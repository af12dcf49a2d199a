"""Recognises kinmul's earlier clients, which send no version, and refuses them what they can get wrong.

That leaves them plain products of stored cohorts and bare arrays. They are known by their HTTP library, but
some programs of the users' own use that too, so each refusal takes a second sign.
"""

from fastapi import Request

from kinmul.coordinator.api.completion import CheckedCompletion
from kinmul.errors import Refused
from kinmul.protocol import models

_PLAIN_PRODUCTS = ("table", "above")


def uses_their_library(request: Request) -> bool:
    """They also give every request this very type, even one without a body."""
    agent, kind = request.headers.get("user-agent", ""), request.headers.get("content-type")
    return agent.startswith("python-httpx/") and kind == "application/json"


def may_misread(request: Request, reducer: str) -> bool:
    return uses_their_library(request) and reducer not in _PLAIN_PRODUCTS


def refuse_upload(request: Request, asked: CheckedCompletion, *, is_append: bool) -> None:
    """Only kinmul's clients record how they have opened a cohort. None misreads a bare array."""
    if asked.steps == ("read",) and not (asked.is_labelled or is_append):
        return
    if not {"read", "stored"}.isdisjoint(asked.steps) and uses_their_library(request):
        raise _refusal("can misread genotypes and lists of samples")


def refuse_submission(request: Request, reducer: str, attempt: str | None) -> None:
    if attempt and may_misread(request, reducer):
        raise _refusal(f"can give wrong results for {reducer}")


def refuse_manifest(request: Request, reducer: str, compact: bool) -> None:
    if compact and may_misread(request, reducer):
        raise _refusal(f"can save wrong results for {reducer}")


def refuse_unsharing(change: models.CohortChange, cohort: models.CohortInfo) -> None:
    """They take back only the shares of the version that they see, and then call the cohort private."""
    unseen = set(cohort.other_versions_shared_with) - {"*"}
    if change.revision is not None and change.shared is False and unseen:
        raise _refusal("would leave other versions of this cohort shared")


def _refusal(fault: str) -> Refused:
    return Refused(
        "bad-input",
        f"your version of kinmul {fault}; upgrade it, and see CHANGELOG.md. A program of your own must name "
        "itself in User-Agent",
    )
