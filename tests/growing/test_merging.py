"""`kinmul cohorts merge`, and `verify` on what was made of several commands."""

import json
import secrets
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

import kinmul
from kinmul.protocol import models, numbers
from tests.client.support import run
from tests.cluster import wait_until
from tests.genotypes.writers import counting_other_alleles, study, write

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
ALL = study(90, 300, missing=0.02)
YORK, LEEDS = ALL.take(slice(50), slice(280)), ALL.take(slice(50, None), slice(30, None))
ARRAYS, PAIRWISE = {"align": True, "absent": "missing"}, {"missing": "pairwise"}


@pytest.fixture
def files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    turned = counting_other_alleles(LEEDS, ["rs40"]).relabel(10, counted="G", other="A")
    return write(YORK, tmp_path / "york.bed"), write(turned, tmp_path / "leeds.vcf")


@pytest.fixture
def colleague(cluster):
    with cluster.connect(cluster.connect().add_user(f"user-{secrets.token_hex(4)}")) as connected:
        yield connected


def digest(client, data):
    return client.upload(np.where(data.calls == 3, np.nan, data.calls), **PAIRWISE).info.digest


def test_the_command_says_what_was_lost_and_leaves_only_the_merged_cohort(client, env, files):
    done = run(
        env, "cohorts", "merge", "york.bed", "leeds.vcf", "--align", "--absent", "missing", "--name", "both"
    )
    assert "york.bed, 50 of 50 samples and 250 of 280 markers were kept" in done.stderr
    assert "Aligning left out 20 that the other cohort lacks" in done.stderr
    [both] = client.cohorts()
    assert (both.id, both.name, both.info.source) == (done.stdout.strip(), "both", "york.bed and 1 more")
    assert both.labels().samples == ALL.samples
    assert both.info.digest == digest(client, ALL.take(columns=slice(30, 280)))
    run(env, "grm", "both", "--missing", "pairwise", "--maf", "0.2", "--out", "g")
    with open("g.grm.json") as notes:
        methods = json.load(notes)["provenance"]["methods"]
    assert "It was merged from two cohorts" in methods and "90 samples at 250 markers" in methods
    assert "not recorded" not in methods and "Another program" not in methods
    said = run({}, "verify", "g.grm.bin", "york.bed", "leeds.vcf").stderr
    assert "is right" in said and "--align" in said and "--maf 0.2" in said
    assert "not made from" in run({}, "verify", "g.grm.bin", "leeds.vcf", "york.bed", status=1).stderr


@pytest.mark.parametrize("first", [1, 4096, 4100])
def test_chunks_are_made_of_either_cohort_or_both(client, first):
    calls = study(8200, 9).calls
    a, b = client.upload(calls[:first]), client.upload(calls[first:])
    both = client.merge(a, b, "both")
    whole = client.upload(calls).info.digest
    a.delete(), b.delete()
    assert client.cohort("both").info.digest == whole
    assert np.array_equal(both.counts()[:, 1], (calls == 1).sum(axis=0))


@pytest.mark.parametrize("order", [1, -1])
def test_a_colleagues_genotypes_stay_theirs(client, colleague, files, order):
    theirs = colleague.upload(files[0], **PAIRWISE)
    theirs.share_with(client.me().name)
    both = client.merge(*[theirs.id, files[1]][::order], "both", **ARRAYS)
    assert both.info.borrowed_from == theirs.id
    with pytest.raises(kinmul.Refused, match="cannot share it"):
        both.share()
    theirs.stop_sharing_with(client.me().name)
    with pytest.raises(kinmul.Refused) as refusal:
        client.cohort("both")
    assert refusal.value.reason == "not-found"


def test_no_request_copies_a_colleagues_cohort_into_one_that_outlasts_the_share(client, colleague):
    calls = study(6, 9).calls
    own, (one, other) = client.upload(calls[:3]), (colleague.upload(calls[3:], shared=True) for _ in "ab")
    with pytest.raises(kinmul.Refused, match="only one cohort of a colleague's"):
        client.merge(one.id, other.id, "both")
    lists = {"rows": np.arange(6), "columns": np.arange(9), "swapped": np.arange(0)}
    lists = {name: numbers.to_text(each) for name, each in lists.items()}
    for parent, second in (own, one), (one, other):
        begun = models.NewUpload(key=secrets.token_hex(8), samples=6, markers=9, parent=parent.id)
        upload = client._service.call(models.Upload, "POST", "/uploads", begun)
        asked = models.Derivation(first_chunk=0, cohorts=(parent.id, second.id), **lists)
        with pytest.raises(kinmul.Refused, match="only one cohort of a colleague's"):
            client._service.call(models.DerivedChunks, "POST", f"/uploads/{upload.id}/derive", asked)


@pytest.mark.parametrize(("second", "cause"), [("file", "rs40"), ("frame", "count opposite alleles")])
def test_a_merge_over_http_is_refused_where_a_job_on_the_two_would_be(client, tmp_path, second, cause):
    """N2958."""
    data = study(80, 2000)
    own, others = data.take(slice(40)), data.take(slice(40, None))
    given = {
        "file": write(others.relabel(40, counted="G", other="A"), tmp_path / "b.bed"),
        "frame": pd.DataFrame(2 - others.calls, others.samples, [each.name for each in data.markers]),
    }
    a, b = client.upload(write(own, tmp_path / "a.bed")), client.upload(given[second])
    begun = models.NewUpload(key=secrets.token_hex(8), samples=80, markers=2000, parent=a.id)
    upload = client._service.call(models.Upload, "POST", "/uploads", begun)
    lists = {"rows": np.arange(80), "columns": np.arange(2000), "swapped": np.arange(0)}
    lists = {name: numbers.to_text(each) for name, each in lists.items()}
    asked = models.Derivation(first_chunk=0, cohorts=(a.id, b.id), **lists)
    with pytest.raises(kinmul.Refused, match=cause):
        client._service.call(models.DerivedChunks, "POST", f"/uploads/{upload.id}/derive", asked)
    client._service.delete(f"/uploads/{upload.id}")


def test_what_cannot_be_merged_is_refused_before_anything_is_stored(client, files, tmp_path):
    twice = write(replace(LEEDS, samples=["s0", *LEEDS.samples[1:]]), tmp_path / "twice.vcf")
    for b, options, cause in (
        (files[1], {}, "--align"),
        (files[1], {"align": True}, "--absent missing,missing"),
        (twice, ARRAYS, "both have 1 sample IDs, such as 's0'"),
        (files[0], {}, "a merge needs two"),
        (YORK.calls % 3, {}, "has sample IDs and .* has none"),
    ):
        with pytest.raises(kinmul.Refused, match=cause):
            client.merge(files[0], b, "both", **options)
    assert all(each.info.user != client.me().name for each in client.cohorts())


def test_commands_of_one_cohort_name_the_merge(client, env, files):
    client.upload(files[0], "york", **PAIRWISE)
    for words in ("pca", "york.bed"), ("pca", "york"), ("kinship", "york", "--method", "pc-relate"):
        said = run(env, *words, "leeds.vcf", "--out", "x.kin0" if words[2:] else "x", status=1).stderr
        assert "kinmul cohorts merge" in said


def test_verify_repeats_the_commands_in_their_order(client, files, tmp_path):
    """In one command, --mind would come before --geno and drop the batch."""
    (tmp_path / "out.txt").write_text("s3\n")
    client.upload(files[0], "panel", remove="out.txt", **PAIRWISE)
    client.append("panel", files[1], mind=0.5, **ARRAYS | PAIRWISE).filter("shared", geno=0.2)
    kinmul.kinship("shared", mind=0.08, client=client, **PAIRWISE).save("all.kin0")
    verified = kinmul.verify("all.kin0", files[0], batches=files[1:])
    assert verified.shape == (89, 89)
    assert [each for each in verified.options if "absent" not in each] == [
        "--mind 0.5 --align",
        "--remove out.txt",
        "--geno 0.2",
        "--mind 0.08",
    ]
    with pytest.raises(kinmul.Refused, match="not made from"):
        kinmul.verify("all.kin0", files[0], batches=files[1:], geno=0.001)
    (tmp_path / "out.txt").rename("moved.txt")
    with pytest.raises(kinmul.Refused, match=r"made with --remove, but out\.txt is neither"):
        kinmul.verify("all.kin0", files[0], batches=files[1:])
    kinmul.verify("all.kin0", files[0], batches=files[1:], remove="moved.txt")


def test_several_jobs_and_cohorts_are_deleted_at_once_or_not_at_all(client, colleague, env):
    one, other = client.upload(YORK.calls % 3), client.upload(LEEDS.calls % 3)
    ids = [client.submit(each).id for each in (one, other)]
    theirs = colleague.upload(YORK.calls % 3)
    theirs.share_with(client.me().name)
    run(env, "delete", *ids, "j-0123456789abcdef0123", status=1)
    run(env, "cohorts", "delete", one.id, theirs.id, status=1)
    assert len(client.jobs()) == 2 and client.cohort(one.id)
    assert [each["id"] for each in json.loads(run(env, "delete", *ids, "--json").stdout)] == ids
    run(env, "cohorts", "delete", one.id, one.filter(maf=0.2).id, other.id)
    assert not client.jobs() and client.me().name not in {each.info.user for each in client.cohorts()}


def test_a_name_deletes_all_versions_also_after_the_id_of_the_newest(client, env):
    newest = client.append(client.upload(YORK.calls[:20] % 3, "panel"), YORK.calls[20:] % 3)
    run(env, "cohorts", "delete", newest.id, "panel")
    assert client.me().name not in {each.info.user for each in client.cohorts()}


def test_a_herd_is_declared_once_and_verified_by_its_record(client, tmp_path):
    names = [str(1 + at % 30) for at in range(300)]
    herd = replace(
        ALL, markers=[each._replace(chromosome=name) for each, name in zip(ALL.markers, names, strict=True)]
    )
    path = write(herd, tmp_path / "herd.bed")
    with pytest.raises(kinmul.Refused, match="--chr-set"):
        kinmul.grm(path, client, **PAIRWISE)
    declared, bare = client.upload(path, chr_set=29, **PAIRWISE), client.upload(path, **PAIRWISE)
    for at, (given, options, markers, said) in enumerate(
        (
            (declared, {"not_chr": "1-2"}, 270, "--not-chr 1-2"),
            (bare, {"chr_set": 29}, 290, "--chr-set 29"),
            (path, {"all_chromosomes": True}, 300, "--all-chromosomes"),
        )
    ):
        matrix = kinmul.grm(given, client, **PAIRWISE | options)
        assert matrix.provenance["markers_compared"] == markers
        matrix.save(tmp_path / f"g{at}")
        assert said in " ".join(kinmul.verify(tmp_path / f"g{at}.grm.bin", path).options)
    with pytest.raises(kinmul.Refused, match="declared to have 29 autosomes, and --chr-set says 26"):
        declared.filter(chr_set=26)


@pytest.mark.parametrize("second", ["stored", "a file", "none"])
def test_an_interrupted_merge_or_filter_leaves_nothing_once_it_is_run_again(client, second):
    """N3010. Its upload held the quota for a day, and no command listed it."""

    def interrupt(done, total):
        if done == total:
            raise KeyboardInterrupt

    def make(progress=None):
        if second == "none":
            return york.filter("made", progress=progress)
        return client.merge(york, leeds, name="made", progress=progress)

    calls = study(90, 3000).calls
    york = client.upload(calls[:50])
    leeds = client.upload(calls[50:]) if second == "stored" else calls[50:]
    with pytest.raises(KeyboardInterrupt):
        make(interrupt)
    made = make()
    assert made.name == "made"
    assert made.info.digest == client.upload(calls[:50] if second == "none" else calls).info.digest
    made.rename("first")
    assert make().id != made.id
    listed = sum(each.info.size_bytes for each in client.cohorts() if each.info.user == made.info.user)
    wait_until(lambda: client.me().stored_bytes == listed, "only listed cohorts to take quota", 30)
