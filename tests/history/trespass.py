"""Requests that must be turned away, over plain HTTP since the client would give up at the first step."""

from typing import Any

import httpx

import kinmul

Request = tuple[str, str, Any]  # method, path under /v1, body


def for_data(job: str, cohort: str) -> list[Request]:
    """Not even an administrator may make these for another's job or cohort."""
    return [
        ("GET", f"jobs/{job}/manifest", None),
        ("POST", f"jobs/{job}/urls", {"chunks": [0]}),
        ("GET", f"cohorts/{cohort}/labels", None),
        ("PATCH", f"cohorts/{cohort}", {"shared": True}),
        ("POST", f"uploads/{cohort}/urls", {"chunks": [0]}),
        ("POST", "jobs", {"a": cohort, "b": cohort}),
    ]


def for_control(job: str, cohort: str) -> list[Request]:
    return [
        ("GET", f"jobs/{job}", None),
        ("GET", f"jobs/{job}/timeline", None),
        ("POST", f"jobs/{job}/cancel", None),
        ("DELETE", f"jobs/{job}", None),
        ("DELETE", f"cohorts/{cohort}", None),
    ]


def ask(method: str, url: str, body: Any = None, token: str | None = None) -> httpx.Response:
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        # Whose certificate it is does not matter to a trespasser.
        answer = httpx.request(
            method, url, json=body, headers=headers, verify=False, trust_env=False, timeout=2
        )
    except httpx.TransportError as error:
        raise kinmul.Unavailable(repr(error)) from error
    if answer.status_code == 503:
        raise kinmul.Unavailable(answer.text)
    return answer


def misuse_url(api: str, job: str, token: str, method: str | None) -> int | None:
    """The store's answer to a URL for reading, used with another method or, for None, unsigned."""
    answer = ask("POST", f"{api}/jobs/{job}/urls", {"chunks": [0]}, token)
    if answer.status_code != 200:
        return None
    url = answer.json()["urls"][0][0]
    return ask(method or "GET", url if method else url.partition("?")[0]).status_code
