"""Bad input is refused before anything is accepted, with where and why, and harms nothing that is stored."""

import threading

import numpy as np
import pytest

import kinmul
from kinmul.client.cohorts.inputs import read_inputs
from kinmul.data.chunks import MAX_MARKERS
from kinmul.data.cohorts.reading import Reading
from tests import matrices
from tests.client.support import MISSING, write_bed
from tests.cluster import wait_until

GOOD = matrices.cohort(40, 30, seed=1)


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as client:
        yield client


@pytest.fixture(scope="module")
def stored(client, tmp_path_factory):
    """A cohort called york, and its table."""
    cohort = client.upload(write_bed(tmp_path_factory.mktemp("good") / "york.bed", GOOD), "york")
    job = client.submit(cohort, cohort)
    job.wait(120)
    return job


@pytest.fixture
def refused(client, stored):
    """Holds that `action` is refused with all of `words`, and that it changed nothing."""

    def hold(action, *words, reason="bad-input"):
        before = [each.id for each in client.jobs() + client.cohorts()]
        with pytest.raises(kinmul.Refused) as refusal:
            action()
        assert refusal.value.reason == reason
        assert all(word in str(refusal.value) for word in words), refusal.value
        assert [each.id for each in client.jobs() + client.cohorts()] == before
        assert np.array_equal(stored.result(), matrices.product(GOOD, GOOD))

    yield hold
    assert np.array_equal(client.submit("york", reuse=False).result(), matrices.product(GOOD, GOOD))


def with_entry(value, calls=GOOD, at=(17, 5)):
    changed = calls.astype(np.result_type(type(value)))
    changed[at] = value
    return changed


@pytest.mark.parametrize("value", [4, -2, 258, 2**32 + 1, 0.5, 1.0000001, float("inf")])
def test_a_value_that_is_no_genotype(client, refused, value):
    refused(lambda: client.upload(with_entry(value), "york"), str(value), "row 17, column 5")


def test_a_bad_value_that_is_met_after_chunks_were_sent(client, refused):
    calls = matrices.cohort(130_000, 30, seed=2)
    calls[-1, 29] = 7
    before = client.me().stored_bytes
    refused(lambda: client.upload(calls, "york"), "has 7", "row 129999, column 29")
    assert client.me().stored_bytes == before


def test_missing_calls_with_their_count(client, refused, tmp_path):
    calls = GOOD.copy()
    calls[3, 4:9] = MISSING
    path = write_bed(tmp_path / "leeds.bed", calls)
    refused(lambda: client.upload(path), "5 missing calls", "sample leeds3, marker rs4", "--missing pairwise")
    refused(lambda: client.upload(with_entry(np.nan)), "1 missing call", "row 17, column 5")
    cohort = client.upload(path, missing="pairwise")
    refused(lambda: client.submit("york", cohort), "5 missing calls", "pairwise")


def test_different_marker_counts(client, refused):
    fewer = client.upload(GOOD[:, :28])
    refused(lambda: client.submit("york", fewer), "30", "28", "markers")
    refused(lambda: kinmul.multiply(GOOD, GOOD[:, :28], client=client), "30", "28", "markers")


@pytest.mark.parametrize(
    ("change", "shown"),
    [
        ({"allele_1": ["A"] * 29 + ["G"], "allele_2": ["G"] * 29 + ["A"]}, "rs29"),
        ({"bp_position": [*range(100, 3000, 100), 7]}, "rs29"),
        ({"sid": [f"rs{number}" for number in range(29)] + ["another"]}, "another"),
    ],
    ids=["alleles", "positions", "names"],
)
def test_different_markers(client, refused, tmp_path, change, shown):
    other = client.upload(write_bed(tmp_path / "leeds.bed", GOOD, **change))
    refused(lambda: client.submit("york", other), shown, "--align")


@pytest.mark.parametrize("name", ["cut.bed", "cut.fam", "cut.bim", "cut.npy"])
@pytest.mark.parametrize("kept", [0, 0.6], ids=["empty", "truncated"])
def test_a_file_that_is_cut_short(client, refused, tmp_path, name, kept):
    write_bed(tmp_path / "cut.bed", GOOD)
    np.save(tmp_path / "cut.npy", GOOD)
    path = tmp_path / name
    path.write_bytes(path.read_bytes()[: int(kept * path.stat().st_size)])
    refused(lambda: client.upload(path, "york"), str(tmp_path / "cut."))


def test_what_is_no_matrix_of_genotypes(client, refused, tmp_path):
    refused(lambda: client.upload(GOOD[:0]), "empty")
    refused(lambda: client.upload(GOOD[:, :0]), "empty")
    refused(lambda: client.upload(GOOD[0]), "shape (30,)")
    refused(lambda: client.upload(GOOD.astype(str)), "numbers")
    refused(lambda: client.upload(tmp_path / "absent.bed"), "absent.bed")
    refused(lambda: client.upload(GOOD, name="a/b"), "name")
    refused(lambda: client.submit(GOOD, GOOD), "upload")


def test_an_impossible_code(client, refused):
    refused(lambda: client.submit("york", "york", p=2, q=2, workers=3), "4 workers", "not 3")
    refused(lambda: client.submit("york", "york", p=0, q=2), "p=0")
    refused(lambda: client.submit("york", "york", scheme="psychic"), "psychic", "polynomial")
    refused(
        lambda: client.submit("york", "york", p=16, q=16, workers=300), "300", "4", reason="too-few-workers"
    )


def test_entries_too_large_for_the_table(client, refused):
    wide = np.broadcast_to(np.int8(2), (2, MAX_MARKERS + 1))
    refused(lambda: client.upload(wide), f"{MAX_MARKERS + 1:,} markers", "int32")


def test_what_is_not_there_or_not_yours(cluster, client, refused, stored):
    stranger = cluster.connect(client.add_user("stranger"))
    for action in (
        lambda: client.job("nothing"),
        lambda: client.job("../users"),
        lambda: client.submit("york", "nowhere"),
        lambda: stranger.job(stored.id),
        lambda: stranger.submit(client.cohort("york")),
    ):
        refused(action, reason="not-found")
    refused(lambda: cluster.connect("guessed").jobs(), reason="unauthorized")
    refused(lambda: stranger.add_user("accomplice"), reason="unauthorized")


@pytest.mark.parametrize(
    ("options", "word"),
    [({"p": 0}, "p=0"), ({"p": 2, "q": 2, "workers": 3}, "workers"), ({"above": 1, "p": 0}, "p=0")],
)
def test_a_refused_call_leaves_none_of_its_uploads(client, refused, options, word):
    refused(lambda: kinmul.multiply(GOOD, GOOD[:9], client, **options), word)
    refused(lambda: kinmul.multiply(GOOD, "york", client, **options), word)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("finished", [False, True])
def test_nor_does_one_whose_other_cohort_is_refused(cluster, monkeypatch, order, finished):
    admin, name = cluster.connect(), f"thrifty{order}{finished}"
    client, upload = cluster.connect(admin.add_user(name)), kinmul.Client.upload
    ready = threading.Event()

    def in_turn(self, source, progress):
        if source.samples == 9:
            assert ready.wait(120)
            raise kinmul.Refused("no-room", "the quota is used up")

        def held(*counts):  # with its chunks in the store, until the refusal stops it
            ready.set()
            wait_until(lambda: progress(*counts), "the refusal")

        cohort = upload(self, source, progress=progress if finished else held)
        ready.set()
        return cohort

    monkeypatch.setattr(kinmul.Client, "upload", in_turn)
    with pytest.raises(kinmul.Refused, match="used up"):
        kinmul.multiply(*(GOOD, GOOD[:9])[::order], client)
    assert admin.user_data(name) == []


def test_a_refused_call_keeps_the_filtered_cohort_that_it_found(client, stored, refused):
    kept = client.cohort("york").filter(keep=["york1", "york2"])
    refused(lambda: kinmul.multiply("york", client=client, keep=["york1", "york2"], p=0), "p=0")
    kept.delete()


def test_a_refusal_gives_up_the_filtering_of_the_other_cohort(cluster, monkeypatch):
    """N369."""
    admin, upload, begun = cluster.connect(), kinmul.Client.upload, threading.Event()
    client = cluster.connect(admin.add_user("filterer"))
    whole = client.upload(GOOD)

    def in_turn(self, source, progress):
        if source.samples == 9:
            assert begun.wait(120)
            raise kinmul.Refused("no-room", "the quota is used up")

        def held(*counts):
            begun.set()
            wait_until(lambda: progress(*counts), "the refusal")

        return upload(self, source, progress=held)

    monkeypatch.setattr(kinmul.Client, "upload", in_turn)
    with pytest.raises(kinmul.Refused, match="used up"):
        kinmul.multiply(whole, GOOD[:9], client, maf=0.1)
    assert [each.id for each in admin.user_data("filterer")] == [whole.id]


def test_a_command_with_the_same_filter_outlives_that(client, stored):
    """Both work on one upload."""
    york, others = client.cohort("york"), []

    def refuse(*_):
        raise kinmul.Refused("no-room", "the quota is used up")

    def meanwhile(*_):
        if not others:
            with pytest.raises(kinmul.Refused) as refusal:
                client.upload(chosen, progress=refuse)
            others.append(refusal)

    [chosen] = read_inputs(york, None, Reading(keep=["york3", "york4"]))
    kept = client.upload(chosen, progress=meanwhile)
    assert others and np.array_equal(client.submit(kept).result(), matrices.product(GOOD[3:5], GOOD[3:5]))
    kept.delete()
