"""Requests that must be turned away, over plain HTTP since the client would give up at the first step."""

from typing import Any

import httpx

import kinmul
from tests.blackbox.calls import plain_http

Request = tuple[str, str, Any]  # method, path under /v1, body
MISUSES = ("unsigned", "another key", "PUT", "DELETE")


def for_data(job: str, cohort: str) -> list[Request]:
    """Not even an administrator may make these for another's job or cohort."""
    return [
        ("GET", f"jobs/{job}/manifest", None),
        ("POST", f"jobs/{job}/urls", {"chunks": [0]}),
        ("POST", f"jobs/{job}/tiles", {"chunks": [0]}),
        ("POST", f"jobs/{job}/above", {"chunks": [0], "minimum": 0}),
        ("GET", f"jobs/{job}/pairs", None),
        ("GET", f"cohorts/{cohort}/labels", None),
        ("POST", f"cohorts/{cohort}/counts", {"rows": None}),
        ("POST", f"cohorts/{cohort}/tallies", {"rows": None}),
        ("PATCH", f"cohorts/{cohort}", {"shared": True}),
        ("POST", f"uploads/{cohort}/urls", {"chunks": [0]}),
        ("POST", "jobs", {"a": cohort, "b": cohort}),
        *((method, f"shares/{each}/admin", None) for method in ("PUT", "DELETE") for each in (job, cohort)),
        ("PUT", "groups/nobody:lab/members/admin", None),
    ]


def for_control(job: str, cohort: str) -> list[Request]:
    return [
        ("GET", f"jobs/{job}", None),
        ("GET", f"jobs/{job}/timeline", None),
        ("POST", f"jobs/{job}/cancel", None),
        ("DELETE", f"jobs/{job}", None),
        ("DELETE", f"cohorts/{cohort}", None),
    ]


def ask(
    method: str, url: str, body: Any = None, token: str | None = None, timeout_s: float = 2
) -> httpx.Response:
    answer = plain_http(method, url, token, body, timeout_s)
    if answer.status_code == 503:
        raise kinmul.Unavailable(answer.text)
    return answer


def signed_url(api: str, job: str, token: str, timeout_s: float = 2) -> str | None:
    answer = ask("POST", f"{api}/jobs/{job}/urls", {"chunks": [0]}, token, timeout_s)
    return answer.json()["urls"][0][0] if answer.status_code == 200 else None


def misuse_url(api: str, job: str, token: str, misuse: str) -> int | None:
    """The store's answer to a URL for reading that is used for something else."""
    if not (url := signed_url(api, job, token)):
        return None
    address, _, signature = url.partition("?")
    requests = {"unsigned": ("GET", address), "another key": ("GET", f"{address}0?{signature}")}
    return ask(*requests.get(misuse, (misuse, url))).status_code
