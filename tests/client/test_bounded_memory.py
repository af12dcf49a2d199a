"""Every list and matrix is written in order, in memory that does not grow with its entries."""

import gzip
import tracemalloc
from itertools import product

import numpy as np
import pytest

from kinmul.analyses import grm, kinship, storage, unrelated
from kinmul.analyses.above import ENTRY
from kinmul.client.export import lines, sorting
from kinmul.client.job import open_held
from kinmul.client.tiles import records
from kinmul.data import threads
from kinmul.protocol import models

MARKERS = 5000
RECORDS = {"above": ENTRY, "kinship": kinship.PAIR, "grm": grm.RELATIONSHIP}


@pytest.fixture(autouse=True)
def small_buffers(monkeypatch):
    monkeypatch.setattr(threads, "MOST_THREADS", 2)
    monkeypatch.setattr(sorting, "RUN_BYTES", 1 << 17)
    monkeypatch.setattr(sorting, "BLOCK_BYTES", 512)
    monkeypatch.setattr(records, "PART_BYTES", 1 << 17)
    monkeypatch.setattr(lines, "PART_BYTES", 1 << 18)


def value_at(rows, columns):
    return (rows + 1) * (columns + 1) % 1009


def stored_tile(reducer, rows, columns, side, every):
    """Has each entry whose value is a multiple of `every`, or is dense if that is None."""
    if every is None:
        values = value_at(*np.ix_(rows[0] + np.arange(side), columns[0] + np.arange(side))) / 1024
        return storage.compress(values)
    row, column = (each.ravel() for each in np.meshgrid(rows, columns, indexing="ij"))
    wanted = value_at(row, column) % every == 0
    if reducer != "above":
        wanted = (wanted & (row < column)) | ((row == column) & (reducer == "grm"))
    row, column = (column[wanted], row[wanted]) if reducer == "grm" else (row[wanted], column[wanted])
    found, value = np.zeros(len(row), RECORDS[reducer]), value_at(row, column)
    fields = {"row": row, "column": column, "value": value / 1024 if reducer == "grm" else value}
    fields |= {"markers": MARKERS, "nsnp": MARKERS, "hethet": value, "ibs0": 200, "het1": 1500, "het2": 1500}
    for name in found.dtype.names:
        found[name] = fields[name]
    return storage.compress(storage.lay_out(found))


def result(reducer, samples, *, side=128, every=1, symmetric=True, transposed=False):
    bands = [np.arange(start, min(start + side, samples)) for start in range(0, samples, side)]
    tiles = {
        down * len(bands) + across: stored_tile(reducer, bands[down], bands[across], side, every)
        for down, across in product(range(len(bands)), repeat=2)
        if down <= across or not symmetric
    }
    ids = [f"s{row}" for row in range(samples)]
    plan = {"reducer": {"method": "gcta"}, "a": {"missing": 0}}
    manifest = models.Manifest(
        job="j-1",
        reducer=reducer,
        minimum=every and 0,
        within=reducer == "kinship",
        shape=(samples, samples),
        markers=MARKERS,
        chunk_shape=(side, side),
        grid=(len(bands), len(bands)),
        symmetric=symmetric,
        transposed=transposed,
        size_bytes=sum(map(len, tiles.values())),
        chunks={},
        row_samples=ids,
        row_families=None,
        column_samples=ids,
        column_families=None,
        provenance={"inputs": [{"steps": [], "digest": "d"}], "plan": plan},
    )
    return open_held(manifest, {}, tiles)


def peak_bytes(work):
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


# For each: the result, how it is saved, the file with the entries, and its lines before them.
FORMATS = {
    "above": ("above", {}, "out", {}, "out", 1),
    "above, turned": ("above", {"symmetric": False, "transposed": True}, "out.gz", {}, "out.gz", 1),
    "kin0": ("kinship", {}, "out", {}, "out", 1),
    "sparse": ("grm", {}, "out", {}, "out.grm.sp", 0),
    "saige": ("grm", {}, "out", {"format": "saige"}, "out.grm.mtx", 2),
    "sparse of a whole matrix": ("grm", {"every": None}, "out", {"sparse": 0}, "out.grm.sp", 0),
    "gemma": ("grm", {"every": None}, "out", {"format": "gemma"}, "out.grm.txt", 0),
}


def expected_lines(name, samples):
    everyone = range(samples)
    if name == "gemma":
        return ["\t".join(f"{value_at(row, column) / 1024:.10g}" for column in everyone) for row in everyone]
    if name.startswith("above"):
        return [f"s{row}\ts{column}\t{value_at(row, column)}" for row in everyone for column in everyone]
    if name == "kin0":
        pairs = ((row, column) for row in everyone for column in everyone[row + 1 :])
        return [f"s{row}\ts{column}\t{MARKERS}\t{value_at(row, column)}" for row, column in pairs]
    first = int(name == "saige")
    pairs = ((row, column) for row in everyone for column in everyone[: row + 1])
    return [f"{row + first}\t{column + first}\t{value_at(row, column) / 1024:.9g}" for row, column in pairs]


@pytest.mark.filterwarnings("ignore:Samples with far more")
@pytest.mark.parametrize("name", FORMATS)
@pytest.mark.parametrize("samples", [1, 30, 333])
def test_each_format_has_all_entries_in_order_and_leaves_no_scratch_file(name, samples, tmp_path):
    reducer, shape, path, options, written, heading = FORMATS[name]
    result(reducer, samples, **shape).save(tmp_path / path, **options)
    with (gzip.open if written.endswith(".gz") else open)(tmp_path / written, "rt") as file:
        found = file.read().splitlines()[heading:]
    if name == "kin0":
        found = [line.rsplit("\t", 3)[0] for line in found]
    is_right = found == expected_lines(name, samples)
    assert is_right
    assert all(each.name.startswith("out") and each.is_file() for each in tmp_path.iterdir())


@pytest.mark.filterwarnings("ignore:Samples with far more")
@pytest.mark.parametrize("name", FORMATS)
def test_a_large_answer_is_written_in_a_small_part_of_its_size(name, tmp_path):
    """Its entries have 32 to 56 MB."""
    reducer, shape, path, options, *_ = FORMATS[name]
    large = result(reducer, 2000, **shape)
    assert peak_bytes(lambda: large.save(tmp_path / path, **options)) < 5e6


@pytest.mark.parametrize("rows", [1, 3, 1000, 2**31 - 1])
def test_rows_of_any_length_are_sorted_and_never_split(rows, tmp_path):
    draw, found = np.random.default_rng(rows), np.zeros(100_000, ENTRY)
    found["row"], found["column"] = rows * draw.random(len(found)) ** 4, draw.permutation(len(found))
    found["value"] = np.arange(len(found))
    parts = np.split(found, np.sort(draw.integers(len(found), size=9)))
    runs = list(sorting.ordered([found[:0], *parts], tmp_path))
    assert np.concatenate(runs).tolist() == sorted(found.tolist())
    assert sum(len(np.unique(run["row"])) for run in runs) == len(np.unique(found["row"]))


def test_an_unrelated_set_takes_a_few_bytes_for_each_related_pair():
    related = np.argwhere(np.triu(np.random.default_rng(0).random((1000, 1000)) < 0.4, 1)).tolist()
    assert peak_bytes(lambda: unrelated.choose(1000, related)) < 16 * len(related)
