"""Every route has its limits, which let in what the manual allows and keep one user from stalling others."""

import asyncio
import base64
import json
import re
import threading
from functools import partial
from unittest.mock import AsyncMock, MagicMock

import httpx
import numpy as np
import pytest
from starlette.responses import Response

from kinmul.arithmetic.thin.step import MOST_TERMS
from kinmul.coordinator.api import app, gate, route_limits
from kinmul.coordinator.service import Service
from kinmul.data import id_blocks
from kinmul.ledger import fairness
from kinmul.ledger.access.users import User
from kinmul.ledger.fairness import on_behalf_of
from kinmul.net.proof import token_hash
from kinmul.protocol import models, numbers
from kinmul.protocol.ids import MOST_BLOCKS, MOST_SENT_BYTES


def caller(route=None, ledger=None):
    service = MagicMock(witness=AsyncMock(), ledger=ledger or AsyncMock())
    service.config.secrets.admin_token = "token"
    gated = gate.RequestGate(route or Response(), service)
    transport = httpx.ASGITransport(lambda scope, *rest: gated(scope | {"state": {}}, *rest))
    headers = {"Authorization": "Bearer token"}
    return httpx.AsyncClient(transport=transport, base_url="http://127.0.0.1/v1", headers=headers)


def half_of(count):
    return numbers.to_text(np.flatnonzero(np.random.default_rng(0).integers(0, 2, count, np.int8)))


def derivation():
    order = numbers.to_text(np.random.default_rng(0).permutation(numbers.MOST_MARKERS))
    return {"rows": half_of(1 << 24), "columns": order, "swapped": half_of(numbers.MOST_MARKERS)}


LARGEST = {
    "/jobs": lambda: {"train": half_of(MOST_TERMS)},
    "/plans": lambda: {"train": half_of(MOST_TERMS)},
    "/cohorts/c/counts": lambda: {"rows": half_of(1 << 24)},
    "/uploads/u/derive": derivation,
    "/uploads/u/arrived": lambda: {"chunks": [{"chunk": 1 << 18, "digest": "0" * 64}] * models.MAX_BATCH},
}


def noise(size):
    return base64.b64encode(np.random.default_rng(0).bytes(size)).decode()


def tallies():
    draw = np.random.default_rng(0)
    rows = np.sort(draw.choice(1 << 24, models.MAX_TALLIED, replace=False))
    weights = numbers.to_text(draw.integers(-1, 1 << 30, numbers.MOST_MARKERS))
    skipped = numbers.to_text(np.full(numbers.MOST_MARKERS, -1))
    return {"rows": numbers.to_text(rows), "weights": [weights, *[skipped] * 2]}


def completion():
    """With the most chunks, and a view's longest choice."""
    return {"digests": ["0" * 64] * (1 << 18), "choice": json.dumps(derivation()), "name": NAME}


NAME, LAST_TILE = "\N{DNA DOUBLE HELIX}" * 200, (1 << 23) - 1
BATCH, BUNDLE = ({"chunks": [LAST_TILE] * count} for count in (models.MAX_BATCH, models.MAX_BUNDLE))
BODIES = LARGEST | {
    "/cohorts/c/tallies": tallies,
    "/uploads/u/complete": completion,
    "/uploads/u/ids": lambda: {"blocks": [noise(MOST_SENT_BYTES // MOST_BLOCKS)] * MOST_BLOCKS},
    "/uploads/u/urls": lambda: BATCH | {"sizes": [1 << 30] * models.MAX_BATCH},
    "/uploads": lambda: dict.fromkeys(["key", "parent", "append_to"], NAME),
    "/expected-jobs": lambda: {
        "job": {"a": NAME, "b": NAME},
        "sent": dict.fromkeys([NAME, NAME[1:]], [LAST_TILE] * models.MAX_EXPECTED),
    },
    "/cohorts/c": lambda: {"name": NAME},
    "/cohorts/c/ids": lambda: {"blocks": [LAST_TILE] * MOST_BLOCKS},
    "/jobs/j/ids": lambda: {"blocks": [LAST_TILE] * MOST_BLOCKS},
    "/jobs/j/urls": lambda: BATCH | {"download": NAME},
    "/jobs/j/bundle-urls": lambda: BATCH,
    "/jobs/j/tiles": lambda: BUNDLE,
    "/jobs/j/above": lambda: BUNDLE | {"minimum": 1 << 31},
    "/jobs/j/corrupt": lambda: {"chunk": LAST_TILE},
    "/users": lambda: {"name": "n" * 64},
    "/users/u/token": lambda: {"lifetime_s": 86400},
}


def test_every_route_that_takes_a_body_is_tried_with_its_largest():
    paths = app.create(MagicMock()).openapi()["paths"]
    taking = (path for path, methods in paths.items() if any("requestBody" in m for m in methods.values()))
    assert {re.sub(r"(/(\w)\w+/){\w+}", r"\1\2", path.removeprefix("/v1")) for path in taking} == set(BODIES)


def test_every_route_has_a_row():
    paths = app.create(MagicMock()).openapi()["paths"]
    routes = {f"{method.upper()} {re.sub('{.*?}', '*', path)}" for path in paths for method in paths[path]}
    assert len(routes) > 50 and routes - route_limits.ROUTES.keys() <= {"GET /healthz"}


@pytest.mark.parametrize("path", BODIES)
async def test_the_largest_body_that_the_manual_allows_is_let_in(path):
    method = "PATCH" if path == "/cohorts/c" else "POST"
    assert (await caller().request(method, path, content=json.dumps(BODIES[path]()))).text == ""


@pytest.mark.parametrize("path", LARGEST)
async def test_a_megabyte_that_is_costly_to_parse_is_not(path):
    assert "over its limit" in (await caller().post(path, content=b"[" + b"[]," * 350_000)).text


@pytest.mark.parametrize(
    "line", ["POST /uploads/u/complete", "PATCH /cohorts/c", "PUT /shares/c/bob", "POST /jobs/j/corrupt"]
)
async def test_a_flood_waits_before_anything_is_loaded_for_it(line):
    served, release = [], asyncio.Event()

    async def route(*given):
        served.append(None)
        await release.wait()
        await Response()(*given)

    http = caller(route)
    flood = asyncio.gather(*(http.request(*line.split()) for _ in range(100)))
    for _ in range(100):
        await asyncio.sleep(0)
    at_once = len(served)
    release.set()
    assert all(answer.is_success for answer in await flood) and 0 < at_once <= 16


async def test_ordinary_bodies_pass_when_there_is_no_room_for_large_ones(monkeypatch):
    monkeypatch.setattr(gate, "LABELS_BYTES", 0)
    assert (await caller().post("/uploads/u/complete", content=bytes(1 << 20))).status_code == 503
    assert (await caller().post("/jobs", json={"a": "york"})).is_success


async def test_one_user_never_has_all_of_a_coordinators_threads():
    service, release = (
        MagicMock(threads=Service.__dataclass_fields__["threads"].default_factory()),
        threading.Event(),
    )
    aside = partial(Service.aside, service)
    with on_behalf_of("mal"):
        flood = [asyncio.create_task(aside(release.wait, 30)) for _ in range(2)]
    await asyncio.sleep(0)
    with on_behalf_of("bob"):
        await aside(release.set)
    assert all(await asyncio.gather(*flood))


async def test_a_seam_that_the_store_does_not_send_is_blamed_on_the_store(monkeypatch):
    timeout = asyncio.timeout
    monkeypatch.setattr(asyncio, "timeout", lambda seconds: timeout(0 if seconds and seconds < 30 else None))
    answer = await caller(lambda *_: asyncio.Event().wait()).get("/uploads/u/seam")
    assert answer.status_code == 503 and "the store did not answer" in answer.text


def test_random_ids_of_the_greatest_length_fit_their_block():
    draw = np.random.default_rng(0)
    ids = [base64.b64encode(draw.bytes(375)).decode() for _ in range(2 * id_blocks.ROWS)]
    blocks = id_blocks.pack(ids[::2], ids[1::2], "digest")
    stored = id_blocks.BlockedIds(id_blocks.ROWS, "digest", lambda wanted: [blocks[each] for each in wanted])
    assert stored.lists(0) == (ids[::2], ids[1::2])


async def test_a_users_first_request_does_not_queue_with_unknown_tokens():
    ledger, queues = AsyncMock(), []

    async def holder_of(hashed, _):
        queues.append(fairness.caller())
        return User("ann", False) if hashed == token_hash("hers") else None

    ledger.users.holder_of, ledger.users.holders.return_value = holder_of, {token_hash("hers"): "ann"}
    http = caller(ledger=ledger)
    for token, status in ("unknown", 401), ("hers", 200):
        assert (await http.get("/me", headers={"Authorization": f"Bearer {token}"})).status_code == status
    assert queues == ["(strangers)", "ann"]
