"""What one user sends must not cost the coordinator's own process much, or it would stop everyone."""

import asyncio
import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from kinmul.client.cohorts.upload import upload
from kinmul.coordinator.api import completion
from kinmul.coordinator.user_limits import AT_ONCE, COSTLY_S, Turns
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from kinmul.protocol import label_digests, label_limits, models
from tests.api.caller import Caller, genotypes
from tests.cluster import Cluster
from tests.matrices import product

JSON = {"Content-Type": "application/json"}
MARKERS = 200_000


def peak_bytes(cluster: Cluster) -> int:
    """The most memory that any process of the coordinator has had."""
    statuses = (Path(f"/proc/{each.pid}/status") for each in cluster.role("coordinator")[0].processes())
    return max(int(path.read_text().partition("VmHWM:")[2].split()[0]) << 10 for path in statuses)


@pytest.mark.parametrize(
    ("before", "after", "words"),
    [
        (b'{"digests":[],"labels":{"alignment":{"x":[', b"[]]}}}", "must fit"),
        (b'{"digests":[],"labels":{"samples":[', b"[]]}}", "samples"),
        (b'{"other":[', b"[]]}", "other"),
    ],
)
def test_a_body_of_millions_of_lists_is_refused_without_building_them(
    cluster: Cluster, ann: Caller, before: bytes, after: bytes, words: str
) -> None:
    body, usual = before + b"[]," * 10_000_000 + after, peak_bytes(cluster)
    for method, path, said in [
        ("POST", f"/uploads/{ann.begin(genotypes(1))['id']}/complete", words),
        ("POST", "/uploads/none/complete", "no upload"),
        ("PATCH", "/cohorts/complete", "over its limit"),
    ]:
        assert said in ann.http.request(method, path, content=body, headers=JSON).json()["message"]
    assert peak_bytes(cluster) < usual + 8 * len(body)


def test_a_table_of_too_many_tiles_is_refused(ann: Caller, cluster: Cluster) -> None:
    with cluster.connect(ann.token) as client:
        tall = client.upload(np.ones((9_000_000, 1), np.int8)).id
    for path in ("/plans", "/jobs"):
        assert "9,000,000 x 9,000,000" in ann.refused("no-room", "POST", path, a=tall)


def test_digests_of_chunks_that_were_never_sent_are_not_all_looked_for(ann: Caller) -> None:
    upload = ann.ask("POST", "/uploads", key="k", samples=4096 * 2000, markers=4)
    said = ann.refused("bad-input", "POST", f"/uploads/{upload['id']}/complete", digests=["0" * 64] * 2000)
    assert said.startswith("at least 1") and " of 2000 chunks" in said and "2000 of" not in said


def test_real_labels_pass_in_and_out_and_are_compared(ann: Caller) -> None:
    markers = {
        "names": [f"rs{7919 * n}" for n in range(MARKERS)],
        "chromosomes": ["22"] * MARKERS,
        "positions": list(range(1, 101 * MARKERS, 101)),
        "counted": ["A"] * MARKERS,
        "other": ["G"] * MARKERS,
    }
    wide, tall = genotypes(1, 2, MARKERS), genotypes(2, MARKERS, 4)
    a = ann.upload(wide, labels={"markers": markers})
    assert ann.ask("GET", f"/cohorts/{a}/labels")["markers"] == markers
    b = ann.upload(wide, labels={"markers": markers | {"names": [*markers["names"][:-1], "odd"]}})
    assert "marker 200,000" in ann.refused("bad-input", "POST", "/jobs", a=a, b=b)

    samples = [f"UKB-{n:07}_A" for n in range(MARKERS)]
    job = ann.finish(ann.upload(tall, labels={"samples": samples, "families": samples}), ann.upload(tall[:2]))
    assert ann.ask("GET", f"/jobs/{job['id']}/manifest")["row_samples"] == samples
    assert np.array_equal(ann.table(job["id"]), product(tall, tall[:2]))


def test_labels_too_large_for_the_ledger_are_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(label_limits, "PACKED_BYTES", 1000)
    body = json.dumps({"digests": ["0" * 64], "labels": {"samples": [str(n**3) for n in range(1000)]}})
    with pytest.raises(Refused, match="the most is 1,000"):
        completion.read(body.encode(), 1000, 4)


@pytest.mark.parametrize(("limit", "form"), [("PACKED_BYTES", "compressed"), ("LABELS_BYTES", "as JSON")])
def test_the_client_refuses_them_before_it_sends_anything(monkeypatch, limit, form):
    monkeypatch.setattr(label_limits, limit, 1000)
    frame = pd.DataFrame(genotypes(0, 1000, 4), index=[str(n**3) for n in range(1000)])
    with pytest.raises(Refused, match=f"bytes {form}, and the most is 1,000"):
        upload(None, open_source(frame), name=None, shared=False, progress=None)


def test_the_outline_of_a_completion_has_every_field_of_its_model() -> None:
    whole = models.Completion(digests=["0" * 64], name="york")
    assert completion.read(whole.model_dump_json().encode(), 1, 1).name == "york"


async def test_a_costly_turn_is_followed_by_a_rest_that_holds_up_no_other_user(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def take(user: str, cpu_s: float = 0) -> None:
        async with turns.of(user):
            clock[0] += cpu_s

    turns, clock = Turns(), [0.0]
    monkeypatch.setattr("time.thread_time", lambda: clock[0])
    for _ in range(AT_ONCE):
        await take("ann", 5 * COSTLY_S)
    order = [asyncio.create_task(take(user), name=user) for user in ("ann", "bob")]
    done, waiting = await asyncio.wait(order, return_when=asyncio.FIRST_COMPLETED)
    assert [task.get_name() for task in done] == ["bob"]
    await asyncio.gather(*waiting)


def test_markers_that_were_read_before_are_still_held_against_the_cohorts_shape() -> None:
    def read(names: list[str], markers: int) -> dict[str, str]:
        whole = models.Completion(
            digests=["0" * 64], labels=models.Labels(markers=models.Markers(names=names))
        )
        digests = completion.read(whole.model_dump_json().encode(), 1, markers).labels.label_digests
        assert digests == label_digests.of_labels(whole.labels)
        return digests

    assert read(["a", "b"], 2) == read(["a", "b"], 2) != read(["a", "c"], 2)
    with pytest.raises(Refused, match="3 markers, but 2"):
        read(["a", "b"], 3)
