"""Bare HTTP calls, so that these tests see what the service says and not what the client makes of it."""

import asyncio
import functools
import secrets
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import httpx
import numpy as np

from kinmul.data import chunks
from kinmul.data.cohorts.sources import open_source
from kinmul.store.client import Store
from tests import matrices
from tests.cluster import Cluster, wait_until


def genotypes(seed: int, samples: int = 40, markers: int = 60) -> np.ndarray:
    return matrices.cohort(samples, markers, seed)


def packed_chunks(matrix: np.ndarray) -> list[bytes]:
    source = open_source(matrix, missing="pairwise")
    return [source.packed(*span).tobytes() for span in source.spans()]


def in_store(cluster: Cluster, act: Callable[[Store], Awaitable[Any]]) -> Any:
    async def run() -> Any:
        return await act(Store(cluster.config))

    with ThreadPoolExecutor(1) as thread:  # the browser's driver has an event loop in this one
        return thread.submit(asyncio.run, run()).result()


def is_archived(job: dict[str, Any]) -> bool:
    return job["state"] == "done" and job["tiles"]["archived"] == job["tiles"]["total"]


class Caller:
    def __init__(self, cluster: Cluster, token: str | None = None, coordinator: int = 0) -> None:
        self.cluster, self.token = cluster, token or cluster.token
        url = cluster.url.split(",")[coordinator]
        headers = {"Authorization": f"Bearer {self.token}"}
        self.http = httpx.Client(base_url=f"{url}/v1", headers=headers, timeout=150, trust_env=False)

    @classmethod
    def new_user(cls, cluster: Cluster, name: str | None = None) -> "Caller":
        told = cls(cluster).ask("POST", "/users", name=name or f"user-{secrets.token_hex(4)}")
        return cls(cluster, told["token"])

    @functools.cached_property
    def name(self) -> str:
        return self.ask("GET", "/me")["name"]

    def at(self, coordinator: int) -> "Caller":
        return Caller(self.cluster, self.token, coordinator)

    def send(self, method: str, path: str, **body: Any) -> httpx.Response:
        return self.http.request(method, path, json=body or None)

    def ask(self, method: str, path: str, **body: Any) -> Any:
        answer = self.send(method, path, **body)
        assert answer.is_success, answer.text
        return answer.json() if answer.content else None

    def refused(self, reason: str, method: str, path: str, **body: Any) -> str:
        answer = self.send(method, path, **body)
        assert answer.is_client_error and answer.json()["reason"] == reason, answer.text
        return answer.json()["message"]

    def begin(self, matrix: np.ndarray, key: str | None = None) -> dict[str, Any]:
        samples, markers = matrix.shape
        return self.ask("POST", "/uploads", key=key or secrets.token_hex(8), samples=samples, markers=markers)

    def put(self, upload_id: str, index: int, data: bytes) -> str:
        [[url, *_]] = self.ask("POST", f"/uploads/{upload_id}/urls", chunks=[index])["urls"]
        httpx.put(url, content=data, trust_env=False, timeout=60).raise_for_status()
        return url

    def stage(self, matrix: np.ndarray) -> tuple[str, list[str]]:
        upload_id, parts = self.begin(matrix)["id"], packed_chunks(matrix)
        for index, data in enumerate(parts):
            self.put(upload_id, index, data)
        return upload_id, [chunks.digest(data) for data in parts]

    def upload(self, matrix: np.ndarray, **completion: Any) -> str:
        upload_id, digests = self.stage(matrix)
        return self.ask("POST", f"/uploads/{upload_id}/complete", digests=digests, **completion)["id"]

    def submit(self, a: str, b: str | None = None, **options: Any) -> dict[str, Any]:
        return self.ask("POST", "/jobs", a=a, b=b, **options)

    def job_when(self, job_id: str, holds: Callable[[dict[str, Any]], Any]) -> dict[str, Any]:
        def look() -> Any:
            job = self.ask("GET", f"/jobs/{job_id}")
            assert job["state"] != "failed", job["error"]
            return holds(job) and job

        return wait_until(look, f"job {job_id}")

    def finish(self, a: str, b: str | None = None, **options: Any) -> dict[str, Any]:
        return self.job_when(self.submit(a, b, **options)["id"], is_archived)

    def table(self, job_id: str) -> np.ndarray:
        with self.cluster.connect(self.token) as client:
            return client.job(job_id).result(120)[:]
