"""A job on a grown cohort computes only what is new, and its answer is a fresh job's."""

import json

import numpy as np
import pytest

import kinmul
from kinmul.analyses import unrelated
from kinmul.ledger.connect import short_connection
from kinmul.protocol import models
from tests.api.caller import in_store
from tests.backup.test_backup import run as operate
from tests.client.support import erase, run
from tests.cluster import running, wait_until
from tests.genotypes.writers import study, write
from tests.matrices import cohort, product

OLD, ALL, MARKERS = 6000, 6200, 1200


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6) as started:
        yield started


@pytest.fixture(scope="module")
def calls():
    """With duplicates among the old samples, and between old and new ones."""
    made = cohort(ALL, MARKERS, 1).astype(np.int8)
    made[3200::50] = made[:3000:50]
    return made


def stored(cluster, job):
    return in_store(cluster, lambda store: store.keys(f"tables/{job.id}/"))


def delete_and_collect(cluster, job):
    def is_collected():
        with short_connection(cluster.config) as connection:
            return connection.execute("SELECT FROM jobs WHERE id = %s AND collected", [job.id]).rowcount

    job.delete()
    wait_until(is_collected, "the collector to pass")


def adopted(job):
    job.result()
    return job.report()["tiles"].get("adopted", 0)


@pytest.mark.parametrize("first_missing_calls", [False, True])
def test_kinship_is_a_fresh_jobs_to_the_byte_also_after_a_repair(
    cluster, client, calls, tmp_path, first_missing_calls
):
    batch, options = calls[OLD:].copy(), {"min": 0.1, "missing": "pairwise"}
    if first_missing_calls:
        batch[:, ::40] = batch[7, 20:] = -1
    client.upload(calls[:OLD], "york")
    (first := client.kinship("york", **options)).result()
    client.append("york", batch, missing="pairwise")
    grown, fresh = client.kinship("york", **options), client.kinship("york", reuse=False, **options)
    assert adopted(grown) and not adopted(fresh)

    def answer(job):
        pairs = client.job(job.id).result()
        pairs.save(path := tmp_path / "pairs.kin0")
        return path.read_bytes(), pairs.read().tobytes(), pairs.unrelated(), pairs.poorly_called()

    with pytest.warns(match="too few calls") if first_missing_calls else np.errstate():
        expected = answer(fresh)
        assert answer(grown) == expected and len(expected[1]) > 1000
        erase(cluster, f"tables/{first.id}/")
        with pytest.raises(kinmul.Corrupt, match="being recomputed"):
            answer(grown)
        wait_until(lambda: not grown.report()["repairing"], "the repair")
        assert answer(grown) == expected
    assert first.result().provenance["inputs"][0]["samples"] == OLD
    first.delete()


def test_tables_and_their_large_entries_grow_on_either_side(client, calls):
    a, b = client.upload(calls[:OLD], "a"), client.upload(calls[1000:OLD], "b")
    for _ in range(2):
        client.submit(a, b).result(), client.above(a, b, threshold=1900).result()
        a, b = (
            (a, client.append(b, calls[OLD:])) if a.info.version > 1 else (client.append(a, calls[OLD:]), b)
        )
        table, above = client.submit(a, b), client.above(a, b, threshold=1900)
        assert adopted(table) and adopted(above)
        exact = product(calls, calls[1000 : 1000 + b.shape[0]])
        assert np.array_equal(table.result()[:], exact)
        large = [(r, c, exact[r, c]) for r, c in np.argwhere(exact > 1900)]
        assert above.result().read().tolist() == table.result().above(1900).tolist() == large != []


def test_the_same_filters_on_a_later_version_adopt_unless_somebody_has_left(client, tmp_path):
    data = study(5000, 2100).relabel(2099, chromosome="X")
    client.upload(write(data.take(slice(4800)), tmp_path / "old.bed"), "york")

    def pairs(*removed, **options):
        return kinmul.kinship("york", min=0.07, remove=removed, client=client, **options)

    pairs("s3")
    client.append("york", write(data.take(slice(4800, None)), tmp_path / "new.bed"))
    grown = pairs("s3", "s4900")
    assert "earlier" in grown.provenance["plan"]
    assert np.array_equal(grown.read(), pairs("s3", "s4900", reuse=False).read()) and len(grown.read())
    for left in ("s3000", "s4799"):
        assert "earlier" not in pairs("s3", left).provenance["plan"]


def test_nothing_is_adopted_from_another_user_or_for_a_standardised_matrix(cluster, client, calls):
    client.upload(calls[:4400], "york", shared=True)
    client.submit("york").result(), kinmul.grm("york", client, sparse=0.3)
    grown = client.append("york", calls[OLD:])
    assert "earlier" not in kinmul.grm("york", client, sparse=0.3).provenance["plan"]
    assert not adopted(cluster.connect().submit(grown.id))
    assert client.dry_run(grown).multiply_adds < client.dry_run(grown, reuse=False).multiply_adds


def test_adopted_tiles_outlast_their_result_and_go_with_the_last(cluster, client, token, calls, tmp_path):
    jobs = [client.submit(client.upload(calls[:4700], "york"))]
    for start, end in ((4700, 6150), (6150, ALL)):
        jobs[-1].result()
        jobs.append(client.submit(client.append("york", calls[start:end])))
        assert adopted(jobs[-1])
        delete_and_collect(cluster, jobs[-2])
    assert not operate(cluster, "backup", tmp_path)["lost"]
    exact = product(calls, calls)
    assert np.array_equal(jobs[-1].result()[:], exact)
    with running(workers=2) as restored:
        operate(restored, "restore", tmp_path, "--keep-access")
        again = restored.connect(token)
        again.cohort("york").delete()  # so that no repair could hide a loss
        assert np.array_equal(again.job(jobs[-1].id).result()[:], exact)
        again.job(jobs[-1].id).delete()
        wait_until(lambda: not any(stored(restored, job) for job in jobs), "all three tables to go")


def test_a_new_owner_goes_on_with_what_was_adopted(cluster, client, calls):
    (first := client.submit(client.upload(calls[:4000], "york"))).result(archived=True)
    with cluster.holding():
        grown = client.submit(client.append("york", calls[4000:4100]))
        before = wait_until(lambda: grown.report()["tiles"].get("adopted"), "the adoption")
        first.delete()
        cluster["coordinator-0"].kill()
        cluster["coordinator-0"].restart()
    assert np.array_equal(grown.result()[:], product(calls[:4100], calls[:4100]))
    assert adopted(grown) == before and grown.report()["epoch"] > 1


def test_only_the_new_pairs_need_no_earlier_result(client, calls):
    a, b = client.upload(calls), client.upload(calls[2000:])
    for sides, new_from in (
        ([a], [OLD]),
        ([a, b], [OLD, 4200]),
        ([a, b], [4100, 4000]),
        ([b, a], [4100, 4000]),
    ):
        everything = client.kinship(*sides, min=0.06).result().read()
        ids = dict(zip("ab", (side.id for side in sides), strict=False))
        job = client.submit_request(
            models.Submission(**ids, reducer="kinship", minimum=0.06, new_from=new_from)
        )
        is_new = (everything["row"] >= new_from[0]) | (everything["column"] >= new_from[-1])
        assert adopted(job) and 0 < is_new.sum() < len(everything)
        assert np.array_equal(job.result().read(), everything[is_new])
    for fields in ({"new_from": [ALL]}, {"new_from": [1, 2]}, {"new_from": [1], "reducer": "table"}):
        with pytest.raises(kinmul.Refused, match="new"):
            client.submit_request(models.Submission(**{"a": a.id, "reducer": "kinship"} | fields))


def test_the_command_lists_the_new_pairs_and_keeps_an_earlier_choice(client, env, tmp_path):
    data, at = study(60, 3000), tmp_path.joinpath
    data.calls[[1, 50, 51, 53]] = data.calls[[0, 2, 2, 52]]
    client.upload(write(data.take(slice(50)), at("old.bed")), "york")
    kinship = "kinship", "york", "--min", 0.2, "--out", at("pairs.kin0")
    assert "has grown" in run(env, *kinship, "--new", status=1).stderr
    client.append("york", write(data.take(slice(50, 60)), at("new.bed")))
    at("gone.txt").write_text("s7\ns51\n")
    run(env, *kinship, "--new", "--remove", at("gone.txt"))
    header, *lines = at("pairs.kin0").read_text().splitlines(keepends=True)
    assert [sorted(line.split()[1:4:2]) for line in lines] == [["s2", "s50"], ["s52", "s53"]]
    everybody = write(data, at("all.bed"))
    in_batches = at("old.bed"), "--batch", at("new.bed"), "--remove", at("gone.txt")
    assert json.loads(run(env, "verify", at("pairs.kin0"), *in_batches, "--json").stdout)["pairs"] == 2
    assert kinmul.verify(at("pairs.kin0"), everybody, remove=at("gone.txt"), sample=30).sampled
    at("pairs.kin0").write_text(header + lines[1])
    with pytest.raises(kinmul.Corrupt, match="left out"):
        kinmul.verify(at("pairs.kin0"), everybody, remove=at("gone.txt"))
    with pytest.raises(kinmul.Refused, match="only the new pairs"):
        kinmul.kinship("york", min=0.2, new=True, client=client).unrelated()
    for earlier in (["s0", "s2", "s53"], ["s1", "s51", "s52"]):
        at("keep.txt").write_text("\n".join(earlier))
        run(env, *kinship, "--unrelated", at("keep.txt"), "--prefer", at("keep.txt"))
        kept = at("keep.txt").read_text().split()[1::2]
        assert len(kept) == 56 and set(earlier) < set(kept)
    with pytest.raises(kinmul.Refused, match="none of the 1 samples"):
        kinmul.kinship("york", min=0.2, unrelated=at("keep.txt"), prefer=["nobody"], client=client)


@pytest.mark.parametrize("seed", range(20))
def test_a_preferred_sample_gives_way_only_to_another(seed):
    random = np.random.default_rng(seed)
    related = [(a, b) for a, b in random.integers(60, size=(70, 2)).tolist() if a != b]
    preferred = set(random.integers(60, size=25).tolist())
    kept = set(unrelated.choose(60, related, preferred=preferred))
    assert not any(kept.issuperset(pair) for pair in related)
    for sample in set(range(60)) - kept:
        rivals = kept & preferred if sample in preferred else kept
        assert any(sample in pair and rivals.intersection(pair) for pair in related)


def test_whatever_shows_a_result_says_if_it_has_only_the_new_pairs(client, env, tmp_path):
    data, out = study(40, 3000), tmp_path / "pairs.kin0"
    data.calls[[1, 35]] = data.calls[[0, 2]]
    client.upload(write(data.take(slice(30)), tmp_path / "old.bed"), "leeds")
    client.append("leeds", write(data.take(slice(30, 40)), tmp_path / "new.bed"))
    everybody, only = (
        write(data, tmp_path / "all.bed"),
        "only the pairs with a new sample (the last 10 of 40)",
    )
    for is_new in (False, True):
        job = kinmul.kinship("leeds", min=0.2, new=is_new, detach=True, client=client)
        told = [
            run(env, "fetch", job.id, "--out", out).stderr,
            run(env, "status", job.id).stdout,
            run(env, "verify", out, everybody).stderr,
            kinmul.verify(out, everybody, sample=30).scope,
            repr(pairs := job.result()),
            pairs._repr_html_(),
        ]
        assert [only in text for text in told] == [is_new] * len(told)
        assert "only values of at least 0.2" in told[2]
        assert pairs.new_from == job.info.new_from == ((30, 30) if is_new else None)
        assert ("only_new_pairs" in json.loads(out.with_suffix(".kin0.json").read_text())) == is_new
    assert "only new pairs" in run(env, "jobs", "--limit", 1).stdout
    keep = "--unrelated", tmp_path / "keep.txt"
    assert "only the new pairs" in run(env, "fetch", job.id, "--out", out, *keep, status=1).stderr


def test_matrices_with_marker_lists_are_repaired_to_the_bit_also_for_a_job_that_reused_them(
    cluster, client, calls
):
    frequencies, weights = np.random.default_rng(0).uniform(0.1, 0.9, (2, MARKERS))
    options = {
        "read_freq": frequencies,
        "weights": weights,
        "partition": np.arange(MARKERS) % 2,
        "detach": True,
    }
    york = client.upload(calls[:300])
    (first := kinmul.grm(york, client, **options)).wait(archived=True)
    expected, second = first.result()["1"][:], kinmul.grm(york, client, **options)
    assert second.info.reused
    first.delete()
    erase(cluster, f"tables/{first.id}/")

    def is_lost():
        try:
            client.job(second.id).result()["1"][:]
        except kinmul.Corrupt:
            return True

    wait_until(is_lost, "the workers to drop their copies")
    wait_until(lambda: not second.report()["repairing"], "the repair")
    assert np.array_equal(client.job(second.id).result()["1"][:], expected)
