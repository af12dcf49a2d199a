"""A table's draft, against the coordinator's own bundling and a stand-in for the rest of the service."""

import errno
import json
import math
import os
import platform
import resource
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import zarr

import kinmul
from kinmul.analyses.storage import blosc, compress_tile
from kinmul.client.export import blocks, npy, partials
from kinmul.client.export.destinations import whole
from kinmul.client.export.draft import drafting
from kinmul.client.results.table import Table
from kinmul.client.tiles.tiling import Tiling
from kinmul.client.transport import transfer
from kinmul.coordinator.results import bundling
from kinmul.data.chunks import digest
from kinmul.ledger.records.segments import StoredSegment
from kinmul.net.policy import Policy
from kinmul.protocol import bundles, models
from kinmul.protocol.outcomes import Committed

WAYS = ["uncached", "cached", "mapped", "in memory", "zarr"]
KINDS = ["plain", "symmetric", "transposed"]


class Service:
    """One job, whose `tiles` a test may change. `fetched` counts how often each has been sent."""

    timeout_s = 30

    def __init__(self, kind="plain", shape=(301, 777), seed=0, tile=(32, 96), zeros=np.s_[:0]):
        stored = np.random.default_rng(seed).integers(1, 2**20, size=shape, dtype=np.int32)
        stored[zeros] = 0
        if kind == "symmetric":
            square = stored[: min(shape), : min(shape)]
            stored, tile = square + square.T, (tile[0], tile[0])
        self.entries = np.ascontiguousarray(stored.T if kind == "transposed" else stored)
        grid = tuple(-(-size // side) for size, side in zip(stored.shape, tile, strict=True))
        padded = np.zeros(np.multiply(grid, tile), np.int32)
        padded[: stored.shape[0], : stored.shape[1]] = stored
        self.blocks = padded.reshape(grid[0], tile[0], grid[1], tile[1]).swapaxes(1, 2).reshape(-1, *tile)
        self.tiles = {
            number: compress_tile(block)
            for number, block in enumerate(self.blocks)
            if kind != "symmetric" or number // grid[1] <= number % grid[1]
        }
        inputs = [{"samples": samples, "steps": []} for samples in stored.shape]
        self.manifest = models.Manifest(
            **dict.fromkeys(["minimum", "row_samples", "row_families", "column_samples", "column_families"]),
            job="job",
            reducer="table",
            within=False,
            markers=9,
            chunks={},
            shape=stored.shape,
            chunk_shape=tile,
            grid=grid,
            size_bytes=stored.nbytes,
            symmetric=kind == "symmetric",
            transposed=kind == "transposed",
            provenance={"inputs": inputs, "computed_by": "a test"},
        )
        self.fetched, self.withheld, self.refusal, self.is_done = Counter(), set(), None, True
        self.connections = SimpleNamespace(chunks=Policy("gateway", min_delay_s=60), trusting=lambda _: self)
        self.connections.watching_gateways = lambda _: lambda _: math.inf

    def call(self, _, method, path, asked=None, **options):
        if self.refusal:
            raise self.refusal
        assert path.endswith("/bundle-urls") and asked.chunks and (self.is_done or asked.early)
        placed = [(n, StoredSegment("job", n, digest(self.tiles[n]), 1 << 20, True)) for n in asked.chunks]
        return bundling.of_tiles(placed, lambda path: [f"http://gateway{path}"])

    def exchange(self, url, *_):
        numbers = {int(each.split(".")[1]) for each in url.split("/")[-1].split(",")} - self.withheld
        self.fetched.update(numbers)
        return 200, bundles.pack({number: self.tiles[number] for number in numbers})

    def commit(self, draft, numbers):
        """The job is running, has these tiles so far, and the draft takes what it can."""
        self.is_done = False
        draft.offer(Committed(outline=self.manifest, tiles=list(numbers)))
        assert not draft.advance(math.inf, None)

    def complete(self, draft):
        self.is_done, self.withheld, self.refusal = True, set(), None
        draft.complete(Table(self, self.manifest), None)

    def save(self, path, progress=None):
        self.is_done = True
        self.fetched.clear()
        Table(self, self.manifest).save(path, progress)
        self.check(path)

    def interrupt(self, path, share=0.6):
        """Leaves a draft with this share of the tiles."""
        with pytest.raises(KeyboardInterrupt), drafting(self, path) as draft:
            self.commit(draft, sorted(self.tiles)[: int(share * len(self.tiles))])
            raise KeyboardInterrupt
        [left] = path.parent.glob(f"*partial*/draft{path.suffix}")
        assert not path.exists()
        self.is_done = True
        return left

    def check(self, path):
        if path.suffix == ".zarr":
            assert np.array_equal(zarr.open_array(path)[:], self.entries)
        else:
            with tempfile.TemporaryFile() as expected:
                np.save(expected, self.entries)
                expected.seek(0)
                assert path.read_bytes() == expected.read()
            assert json.loads(Path(f"{path}.json").read_text())["provenance"] == self.manifest.provenance
        assert not list(path.parent.glob("*partial*"))


@pytest.fixture(params=WAYS)
def path(request, tmp_path, monkeypatch):
    def refusing(path, flags, *more, real=os.open, **options):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "Invalid argument")
        return real(path, flags, *more, **options)

    monkeypatch.setattr(transfer, "_exchange", Service.exchange)
    monkeypatch.setattr(blocks, "THREADED_TILE_BYTES", 0)
    monkeypatch.setattr(blocks, "WAITING_BYTES", 20_000)
    monkeypatch.setattr(npy.disks, "IN_MEMORY", ["tmpfs"] if request.param == "in memory" else [])
    if request.param == "cached":
        monkeypatch.setattr(os, "open", refusing)
    if request.param == "mapped":
        monkeypatch.setattr(npy, "MOST_BAND_BYTES", 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm" if request.param == "in memory" else tmp_path) as folder:
        yield Path(folder, "table.zarr" if request.param == "zarr" else "table.npy")


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("shape", [(1, 1), (992, 1), (1000, 3), (70, 1024), (301, 777)])
def test_a_table_of_any_shape_is_saved_exactly_and_each_tile_is_fetched_once(path, kind, shape):
    service, shown = Service(kind, shape), []
    service.save(path, lambda *now: shown.append(now))
    assert service.fetched == Counter(service.tiles.keys())
    assert shown == sorted(shown) and shown[-1] == (len(service.tiles),) * 2


@pytest.mark.parametrize("kind", KINDS)
def test_tiles_are_fetched_once_in_whatever_order_they_are_committed_and_the_name_comes_last(path, kind):
    service = Service(kind)
    order = np.random.default_rng(1).permutation(list(service.tiles)).tolist()
    with drafting(service, path) as draft:
        for count in [*range(0, len(order), 7), len(order) - 1]:
            service.commit(draft, order[:count])
            assert service.fetched.keys() <= set(order[:count])
        assert len(service.fetched) > len(order) / 2 and not path.exists()
        service.complete(draft)
    service.check(path)
    assert service.fetched == Counter(service.tiles.keys())


@pytest.mark.parametrize("kind", KINDS)
def test_a_tile_that_has_another_digest_in_the_end_is_fetched_again(path, kind):
    """Some of A·Aᵀ's are still waiting for their second place by then."""
    service = Service(kind)
    right, early = dict(service.tiles), sorted(service.tiles)[:-5]
    changed = early[::4]
    service.tiles |= {number: compress_tile(service.blocks[number] + 1) for number in changed}
    with drafting(service, path) as draft:
        service.commit(draft, early)
        expected = Counter(right.keys()) + Counter(service.fetched.keys() & changed)
        service.tiles = right
        service.complete(draft)
    service.check(path)
    assert service.fetched == expected and expected.total() > len(right)


@pytest.mark.parametrize("kind", KINDS)
def test_what_cannot_be_fetched_early_only_comes_later(path, kind, caplog):
    service = Service(kind)
    with drafting(service, path) as draft:
        for service.refusal in kinmul.Unavailable("away"), kinmul.Refused("bad-input", "it has no such tile"):
            service.commit(draft, service.tiles)
            assert str(service.refusal) in caplog.text
        service.refusal, service.withheld = None, set(sorted(service.tiles)[1::5])
        service.commit(draft, service.tiles)
        service.complete(draft)
    service.check(path)
    assert service.fetched == Counter(service.tiles.keys())


@pytest.mark.parametrize("error", [kinmul.Refused("unauthorized", "revoked"), kinmul.Corrupt("faulty")])
def test_an_early_fetch_hides_no_error_that_will_not_pass(path, error):
    """N3003."""
    service = Service()
    with pytest.raises(type(error)), drafting(service, path) as draft:
        service.refusal = error
        service.commit(draft, service.tiles)


@pytest.mark.parametrize("path", ["zarr"], indirect=True)
def test_an_early_fetch_ends_at_its_deadline_and_the_done_jobs_has_none(path, monkeypatch):
    """N3004."""
    service, thawed = Service(), threading.Event()
    service.timeout_s = 3600
    monkeypatch.setattr(transfer, "_exchange", lambda *asked: thawed.wait(60) and Service.exchange(*asked))
    with drafting(service, path) as draft:
        draft.offer(Committed(outline=service.manifest, tiles=list(service.tiles)))
        assert not draft.advance(0, None, time.monotonic() + 0.5) and not service.fetched
        thawed.set()
        service.complete(draft)
    service.check(path)


def without_a_whole_band(service):
    """All tiles but those of the last band of columns, as the reader sees the table."""
    tiling = Tiling(service.manifest)
    last = max(column for _, column in tiling.bands)
    return service.tiles.keys() - {tiling.locate(place)[0] for place in tiling.bands if place[1] == last}


@pytest.mark.parametrize("kind", KINDS)
def test_tiles_come_before_any_band_is_whole_and_are_held_against_the_final_digests(path, kind):
    service = Service(kind)
    right, early = dict(service.tiles), without_a_whole_band(service)
    changed = sorted(early)[::4]
    service.tiles |= {number: compress_tile(service.blocks[number] + 1) for number in changed}
    with drafting(service, path) as draft:
        service.commit(draft, early)
        service.commit(draft, early)
        assert service.fetched == Counter(early)
        service.tiles = right
        service.complete(draft)
    service.check(path)
    assert service.fetched == Counter(right.keys()) + Counter(changed)


@pytest.mark.parametrize("path", ["uncached"], indirect=True)
@pytest.mark.parametrize("has_whole_bands", [False, True])
def test_fetching_ahead_takes_up_further_tiles_until_a_band_is_whole(path, has_whole_bands):
    service = Service(shape=(600, 777), tile=(16, 32))
    early, service.is_done = sorted(without_a_whole_band(service)), False
    with drafting(service, path) as draft:
        draft.offer(Committed(outline=service.manifest, tiles=early[:600]))
        assert draft.advance(0, None)
        draft.offer(
            Committed(outline=service.manifest, tiles=list(service.tiles if has_whole_bands else early))
        )
        assert draft.advance(math.inf, None)  # so that its caller does not wait before the next round
        assert len(service.fetched) < 600 if has_whole_bands else service.fetched == Counter(early)
        service.complete(draft)
    service.check(path)
    assert service.fetched == Counter(service.tiles.keys())


@pytest.mark.parametrize("path", ["uncached"], indirect=True)
def test_bands_whose_tiles_have_come_are_written_between_the_others(path, monkeypatch):
    service, written, release = Service(shape=(256, 777)), [], npy.NpyWriter.release
    monkeypatch.setattr(npy.NpyWriter, "release", lambda *given: (written.append(given[1]), release(*given)))
    with drafting(service, path) as draft:
        service.commit(draft, sorted(without_a_whole_band(service))[:32])  # most of the first four bands
        service.complete(draft)
    service.check(path)
    assert [band < 4 for band in written] == [False, True] * 4


@pytest.mark.parametrize("path", ["uncached"], indirect=True)
def test_no_more_is_fetched_ahead_once_the_job_is_done(path, monkeypatch):
    service, kept, add = Service(shape=(600, 777), tile=(16, 32)), [], blocks._Waiting.add
    monkeypatch.setattr(blocks._Waiting, "add", lambda *given: (kept.append(given[1]), add(*given)))
    with drafting(service, path) as draft:
        draft.offer(Committed(outline=service.manifest, tiles=sorted(without_a_whole_band(service))))
        assert draft.advance(0, None)
        service.complete(draft)
    service.check(path)
    assert 0 < len(kept) < len(service.tiles) // 2


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("is_early", [False, True])
def test_a_quota_that_has_room_only_for_the_table_is_enough(path, kind, is_early, monkeypatch):
    """N3006, for A·Aᵀ."""

    def write_bytes(file, data, real=Path.write_bytes):
        if file.parent.parent == path.parent and file.name.isdigit():
            real(file, data[:10])
            raise OSError(errno.EDQUOT, "Disk quota exceeded")
        return real(file, data)

    service = Service(kind)
    monkeypatch.setattr(Path, "write_bytes", write_bytes)
    with drafting(service, path) as draft:
        for _ in range(3 if is_early else 0):
            service.commit(draft, without_a_whole_band(service))
        assert not list(path.parent.glob("*partial*/[0-9]*"))
        service.complete(draft)
    service.check(path)
    assert max(service.fetched.values()) <= (3 if is_early and kind == "symmetric" else 2)


@pytest.mark.parametrize("path", ["uncached"], indirect=True)
@pytest.mark.parametrize("kind", KINDS)
def test_waiting_tiles_that_a_cleaner_removes_are_fetched_again(path, kind):
    service = Service(kind)
    with drafting(service, path) as draft:
        service.commit(draft, without_a_whole_band(service))
        assert [file.unlink() for file in path.parent.glob("*partial*/[0-9]*")]
        service.complete(draft)
    service.check(path)


def test_a_draft_that_was_begun_for_other_tiles_is_begun_again(path):
    other, service = Service(tile=(64, 48), seed=1), Service()
    with drafting(other, path) as draft:
        other.commit(draft, other.tiles)
        draft._service = service
        service.complete(draft)
    service.check(path)


@pytest.mark.parametrize("error", [kinmul.JobFailed("cancelled"), kinmul.Refused("not-found", "unshared")])
def test_a_job_that_gives_no_table_leaves_no_file_though_all_its_tiles_have_come(path, error):
    service = Service()
    service.interrupt(path)
    with pytest.raises(type(error)), drafting(service, path) as draft:
        service.commit(draft, service.tiles)
        service.refusal, service.is_done = error, True
        draft.complete(Table(service, service.manifest), None)
    assert not list(path.parent.iterdir())


@pytest.mark.parametrize("kind", KINDS)
def test_an_interrupted_download_fetches_only_the_rest(path, kind):
    def stop(done, total):
        if done > 0.7 * total:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        Service(kind).save(path, stop)
    assert not path.exists()
    service = Service(kind)  # the first may still be answering requests that were under way
    service.save(path)
    assert service.fetched.total() < len(service.tiles) / 3


@pytest.mark.parametrize("kind", ["plain", "symmetric"])
@pytest.mark.parametrize("harm", ["a bit", "zeros", "cut short", "another table", "seals", "junk", "a link"])
def test_nothing_in_an_abandoned_draft_is_believed(path, kind, harm):
    service = Service(kind)
    left = (Service(kind, seed=1) if harm == "another table" else service).interrupt(path, 1)
    file = left / "c" / "1" / "0" if left.is_dir() else left
    data = bytearray(file.read_bytes())
    if harm == "a bit":
        data[len(data) // 3] ^= 4
    elif harm == "zeros":  # as after a power cut
        data[20:9000] = bytes(len(data[20:9000]))
    elif harm == "cut short":
        del data[len(data) // 2 :]
    file.write_bytes(data)
    if harm == "seals":
        seals = left.with_name(f"{left.name}.seals")
        seals.write_bytes(seals.read_bytes().replace(b"\n1 0 ", b"\n9999 0 ").replace(b"a", b"\xff", 1)[:-9])
    if harm == "junk":
        for name in "row/0", "c/99/0", "c/0/99", "zarr.json/x":
            ((left if left.is_dir() else left.parent) / name).mkdir(parents=True)
    if harm == "a link":
        (precious := path.with_name("precious")).write_bytes(bytes(len(data)))
        file.unlink()
        file.symlink_to(precious)
    service.save(path)
    assert not list(path.rglob("99"))
    assert service.fetched.total() <= {"a bit": 1, "seals": 3, "junk": 0}.get(harm, math.inf)
    assert harm != "a link" or precious.read_bytes() == bytes(len(data))


def test_tiles_from_another_compressor_are_resumed_too(path):
    service = Service()
    service.tiles = {
        n: bytes(blosc().compress(block.copy(), b"zstd", 1)) for n, block in enumerate(service.blocks)
    }
    service.interrupt(path, 1)
    service.save(path)
    assert not service.fetched


def test_the_draft_of_a_larger_table_does_not_stop_a_running_jobs_download(path):
    """N2661."""
    Service().interrupt(path, 1)
    service = Service(shape=(100, 300), seed=1)
    with drafting(service, path) as draft:
        service.commit(draft, without_a_whole_band(service))
        service.complete(draft)
    service.check(path)


@pytest.mark.parametrize("keeps_seals", [False, True], ids=["this version", "0.3.0"])
def test_seals_do_not_vouch_for_a_draft_that_another_table_has_replaced(path, keeps_seals):
    """N3000. A block of zeros matched its old seal in an empty buffer, and was never written."""
    service = Service(zeros=np.s_[160:, :96])
    seals = Path(f"{service.interrupt(path, 1)}.seals").read_bytes()
    left = Path(f"{Service(shape=(100, 300), seed=1).interrupt(path, 0.1)}.seals")
    assert path.suffix == ".zarr" or seals not in left.read_bytes()
    if keeps_seals:
        left.write_bytes(seals + left.read_bytes())
    service.save(path)


@pytest.mark.parametrize("path", ["uncached"], indirect=True)
def test_a_band_that_is_written_in_part_has_no_entries_of_another(path):
    service = Service()
    service.withheld = {max(service.tiles)}
    left = service.interrupt(path, 1)
    assert not np.load(left, mmap_mode="r")[288:, 768:].any()


@pytest.mark.parametrize("path", ["uncached"], indirect=True)
@pytest.mark.parametrize("kind", KINDS)
def test_changing_a_block_or_a_slice_changes_no_other_read(path, kind):
    """N3001."""

    def centre(top, left, block):
        assert np.array_equal(block, service.entries[top:, left:][: len(block), : block.shape[1]])
        with pytest.raises(ValueError, match="read-only"):
            block -= 100

    service = Service(kind)
    table = Table(service, service.manifest)
    table[:5, :5][:] = 0
    assert len(list(table.each_block(centre))) == len(table.bands)
    assert np.array_equal(table[:], service.entries)


@pytest.mark.parametrize("path", ["uncached"], indirect=True)
def test_sorting_the_ids_that_were_handed_out_changes_no_saved_label(path):
    service = Service(shape=(2, 2))
    ids = {"row_samples": ["b", "a"], "column_samples": ["d", "c"]}
    table = Table(service, service.manifest.model_copy(update=ids, deep=True))
    table.row_samples.sort()
    table.column_samples.sort()
    table.save(path)
    saved = json.loads(Path(f"{path}.json").read_text())
    assert (saved["row_samples"], saved["column_samples"]) == (["b", "a"], ["d", "c"])


def test_the_draft_of_a_table_is_no_draft_of_its_transpose_though_their_tiles_are_the_same(path):
    table, turned = (Service(kind, (96, 96), tile=(32, 32)) for kind in ("plain", "transposed"))
    assert table.tiles == turned.tiles
    table.interrupt(path, 1)
    turned.save(path)


def test_a_draft_from_another_machine_is_copied_since_its_lock_may_not_reach_here(path):
    service = Service()
    left = service.interrupt(path, 1)
    left.with_name("kinmul.lock").write_text(f"not {platform.node()}")
    file = left / "c" / "0" / "0" if left.is_dir() else left
    with file.open("r+b", buffering=0) as still_open, drafting(service, path) as draft:
        service.fetched.clear()
        service.complete(draft)
        still_open.write(b"spoilt" * 99)
    service.check(path)
    assert not service.fetched


def test_a_draft_from_another_machine_takes_no_more_room_on_its_way(path, monkeypatch):
    """N3007."""

    def room():
        return sum(each.stat().st_blocks for each in path.parent.rglob("*") if each.is_file()) * 512

    def removing(folder, real=shutil.rmtree, **options):
        seen.append(room())
        real(folder, **options)

    service, seen = Service(), []
    service.interrupt(path, 1).with_name("kinmul.lock").write_text("another")
    before = room()
    monkeypatch.setattr(partials, "_MOVED_BYTES", 1 << 16)
    monkeypatch.setattr(shutil, "rmtree", removing)
    service.save(path)
    assert not service.fetched and max(seen) < 1.2 * before


def test_two_commands_that_write_one_path_have_a_draft_each(path):
    first, second = Service(), Service(seed=1)
    with drafting(first, path) as draft:
        first.commit(draft, first.tiles)
        Table(second, second.manifest).save(path)
        first.complete(draft)
    first.check(path)
    assert first.fetched == Counter(first.tiles.keys()) == second.fetched


def test_every_abandoned_draft_goes_but_nothing_else_of_a_like_name(path):
    service = Service()
    left = service.interrupt(path).parent
    shutil.copytree(left, f"{left}2")
    (users := path.with_name(f"{path.name}.partial-notes")).mkdir()
    Table(service, service.manifest).save(path)
    users.rmdir()
    service.check(path)


def test_any_other_result_removes_what_a_killed_command_left(tmp_path):
    with whole(tmp_path / "pairs[1].kin0") as draft:
        draft.write_text("old")
        shutil.copytree(draft.parent, f"{draft.parent}2")
    with whole(tmp_path / "pairs[1].kin0") as draft:
        assert not draft.exists()
        draft.write_text("new")
    assert [each.read_text() for each in tmp_path.iterdir()] == ["new"]


@pytest.mark.parametrize("lock", ["", platform.node()])
def test_a_users_folder_of_a_like_name_stays_though_it_has_a_file_named_lock(tmp_path, lock):
    (users := tmp_path / "table.npy.partial-results").mkdir()
    (users / "lock").write_text(lock)
    with whole(tmp_path / "table.npy") as draft:
        draft.write_text("new")
    assert (users / "lock").read_text() == lock


def test_a_mirrored_tile_that_came_but_was_never_written_gets_to_both_its_places(path, monkeypatch):
    """An outage ends an early fetch, and with it the tiles that are queued for the writing threads."""

    def in_order(work, items, threads):
        for count, item in enumerate(items):
            if count == 2:
                raise kinmul.Unavailable("away")
            yield work(item)

    service = Service("symmetric")
    with drafting(service, path) as draft:
        with monkeypatch.context() as patch:
            patch.setattr(blocks, "in_order", in_order)
            service.commit(draft, service.tiles)
        service.complete(draft)
    service.check(path)


def test_a_table_may_have_more_bands_than_the_process_may_open_files(path):
    service, limits = Service(shape=(2400, 3), tile=(8, 8)), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/proc/self/fd")) + 100, limits[1]))
    try:
        service.save(path)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_the_files_of_a_hundred_matrices_are_drafted_under_the_limit_that_macos_sets(tmp_path):
    """N3011. It has a process of its own, whose limit it may lower."""
    script = """if True:
        import contextlib, pathlib, resource
        from kinmul.client.export.destinations import together
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
        with contextlib.ExitStack() as stack:
            for matrix in range(100):
                drafts = stack.enter_context(together(*(pathlib.Path(f"{matrix}.{n}") for n in range(4))))
                [stack.enter_context(draft.open("w")) for draft in drafts[:2]]
                [draft.touch() for draft in drafts[2:]]
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    assert len(list(tmp_path.iterdir())) == 400


@pytest.mark.parametrize("path", ["zarr"], indirect=True)
@pytest.mark.parametrize("harm", [Path.unlink, lambda file: file.write_bytes(b"")], ids=["gone", "empty"])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_draft_that_loses_a_chunk_while_its_job_runs_gets_no_name(path, harm, is_resumed):
    """A job may run for days, and scratch folders are cleaned. Zarr would read the chunk as all -1."""
    service = Service()
    if is_resumed:
        service.interrupt(path, 1)
    with pytest.raises(OSError, match="another program"), drafting(service, path) as draft:
        service.commit(draft, service.tiles)
        harm(next(path.parent.glob("*partial*/draft.zarr/c/1/2")))
        service.complete(draft)
    assert not list(path.parent.iterdir())


def test_a_link_that_leads_nowhere_is_replaced(path):
    path.symlink_to("nowhere")
    Service().save(path)
