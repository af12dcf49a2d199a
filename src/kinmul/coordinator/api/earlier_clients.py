"""Refuses kinmul's clients from before `EARLIEST_SOUND`, which misread some genotypes."""

import re

from fastapi import Request

from kinmul.builds import EARLIEST_SOUND, is_outdated
from kinmul.errors import Refused
from kinmul.protocol import models

_VERSION = re.compile(r"kinmul/(\d+\.\d\S*)")
_UPGRADE = (
    f"this kinmul is older than {EARLIEST_SOUND} and can misread genotypes, so the service does not answer "
    "it. Upgrade it with `pip install --upgrade`, followed by the wheel or git URL that your operator gives "
    "you, and check with `kinmul --version`. Your stored cohorts and results are kept. If this is a program "
    "of your own, give it a name in the User-Agent header"
)


def refuse(request: Request, *, is_like_kinmul: bool = False) -> None:
    """Refuses a request from an earlier client.

    The earliest clients send only the name of their HTTP library, as a user's own program may. So it takes a
    second sign, which is one of kinmul's habits. `is_like_kinmul` says that the request's body shows one.
    """
    agent = request.headers.get("user-agent", "")
    if named := _VERSION.match(agent):
        is_earlier = is_outdated(named[1])
    else:
        is_earlier = _has_their_headers(request, agent) and (is_like_kinmul or _has_their_options(request))
    if is_earlier:
        raise Refused("bad-input", _UPGRADE)


def _has_their_headers(request: Request, agent: str) -> bool:
    return agent.startswith("python-httpx/") and request.headers.get("content-type") == "application/json"


def _has_their_options(request: Request) -> bool:
    """They submit every job, and read every result, with one of these."""
    return models.ATTEMPT_HEADER in request.headers or bool(
        request.query_params.keys() & {"compact", "result"}
    )
