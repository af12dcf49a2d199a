"""How recorded calls reach the service, and what their failures are called. tests/history uses it too."""

import httpx

import kinmul

PAGE = 1000
OUTCOMES = {
    kinmul.Refused: "refused",
    kinmul.JobFailed: "failed",
    kinmul.Corrupt: "corrupt",
    kinmul.Unavailable: "unavailable",
    TimeoutError: "timeout",
}


def outcome_of(error):
    """Any error that the client does not promise is a crash."""
    return next((name for kind, name in OUTCOMES.items() if isinstance(error, kind)), "crash")


def plain_http(method, url, token=None, body=None, timeout=3):
    """A request without kinmul's client."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        return httpx.request(
            method, url, json=body, headers=headers, timeout=timeout, verify=False, trust_env=False
        )
    except httpx.TransportError as error:
        raise kinmul.Unavailable(repr(error)) from None


def pages(fetch, **asked):
    """All of a listing, such as `client.jobs`."""
    found = page = fetch(limit=PAGE, **asked)
    while len(page) == PAGE:
        found = found + (page := fetch(limit=PAGE, before=page[-1].id, **asked))
    return found
