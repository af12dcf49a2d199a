"""Stored cohorts are as good as files: the same filters give the same cohorts, and the same refusals."""

import json
from dataclasses import replace
from pathlib import Path

import httpx
import numpy as np
import pytest

import kinmul
from kinmul.client.cohorts import deriving
from kinmul.client.cohorts.sending import Sender
from kinmul.client.transport.transfer import Transfer
from kinmul.protocol import numbers
from tests import matrices
from tests.client.support import run
from tests.cluster import running, wait_until
from tests.genotypes import families
from tests.genotypes.writers import study, variant_sites, write

# Two input chunks, which the filters make into one.
A = study(150, 36_000, missing=0.02)
A.markers[35_000:] = [marker._replace(chromosome="X") for marker in A.markers[35_000:]]
TALL = study(9000, 41, seed=2)  # three input chunks
QUOTA = 30_000_000


def other_study():
    """Has a third of A's markers in another order, and counts the other allele at every fifth of them."""
    columns = np.random.default_rng(0).permutation(35_000)[:12_000]
    other = replace(study(9, 12_000, seed=1), markers=[A.markers[column] for column in columns])
    other.markers[::5] = [m._replace(counted=m.other, other=m.counted) for m in other.markers[::5]]
    return other, columns


B, SHARED_COLUMNS = other_study()


@pytest.fixture(scope="module")
def cluster():
    with running(workers=4, settings={"policy.quota_bytes": QUOTA}) as started:
        yield started


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    return [write(data, folder / f"{name}.bed") for name, data in {"a": A, "b": B, "tall": TALL}.items()]


@pytest.fixture
def user(cluster, request):
    """Makes a client for a new user."""

    def connect(name):
        token = cluster.connect().add_user(f"{name}-{abs(hash(request.node.name))}")
        client = cluster.connect(token)
        client.env = cluster.env | {"KINMUL_TOKEN": token}
        return client

    return connect


def inputs(result):
    return result.provenance["inputs"]


@pytest.mark.parametrize(
    "options",
    [
        {"keep": A.samples[3::2], "extract": [m.name for m in A.markers[::3]], "maf": 0.2, "geno": 0.03},
        {"keep": ["s149"], "geno": 0, "autosomes": True},
        {"remove": A.samples[::7], "exclude": ["rs5"], "chr": "1,3-X", "mind": 0.02, "hwe": 0.1},
    ],
)
def test_a_stored_cohort_and_its_files_give_the_same_cohort_and_no_genotype_travels(
    user, files, options, monkeypatch
):
    client = user("ann")
    stored, expected = (client.upload(files[0], missing="pairwise", **each) for each in ({}, options))
    monkeypatch.delattr(Transfer, "_request")
    monkeypatch.delattr(Sender, "put")
    derived = stored.filter(**options)
    assert (derived.info.digest, derived.info.missing) == (expected.info.digest, expected.info.missing)
    ours, theirs = derived.labels(), expected.labels()
    assert ours.model_dump(exclude={"steps"}) == theirs.model_dump(exclude={"steps"})
    read, uploader, opened, *filters = ours.steps
    assert (uploader.step, opened.step) == ("client", "stored") and [read, *filters] == theirs.steps
    assert stored.filter(**options).id == derived.id, "the same choice takes no more room"


def test_quality_control_of_a_colleagues_cohort_is_that_of_its_files_and_no_genotype_travels(
    user, tmp_path, monkeypatch
):
    ann, bob, path = user("ann"), user("bob"), families.write(tmp_path / "a.bed", samples=2500, markers=700)
    cohort = ann.upload(path, missing="pairwise")
    with pytest.raises(kinmul.Refused, match="neither a file nor a stored cohort"):
        kinmul.qc(cohort.id, bob)
    cohort.share()
    monkeypatch.delattr(Transfer, "_request")
    options = {"remove": ["s3"], "mind": 0.05, "geno": 0.04, "hwe": 0.01}
    ours = kinmul.qc(cohort.id, bob, **options).save(tmp_path / "stored")
    theirs = kinmul.qc(path, **options).save(tmp_path / "files")
    assert len(ours) == 8 and [each.read_text() for each in ours[:-1]] == [
        each.read_text() for each in theirs[:-1]
    ]
    assert cohort.info.digest in ours[-1].read_text()
    run(bob.env, "qc", cohort.id, "-o", tmp_path / "command", "--chr", "X")
    assert [each.id for each in bob.cohorts() if each.info.user == bob.me().name] == [], "nothing is stored"

    assert set(cohort.labels().pedigree) == set("MFUmfu")
    assert set(cohort.filter(autosomes=True).labels().pedigree) == set("Uu"), (
        "sexes are kept only for X and Y"
    )
    table = kinmul.multiply(cohort, mind=0.05, hwe=0.01, chr=1, missing="pairwise", client=bob)
    assert "Samples with a missing call rate above 0.05" in table.provenance["methods"]
    assert "Hardy-Weinberg P below 0.01" in table.provenance["methods"]


def test_tallies_over_http(user, files, cluster):
    client = user("ann")
    cohort = client.upload(files[0], missing="pairwise")
    url = f"{cluster.env['KINMUL_URL'].split(',')[0]}/v1/cohorts/{cohort.id}/tallies"

    def post(**body):
        return httpx.post(url, json=body, headers={"Authorization": f"Bearer {client.env['KINMUL_TOKEN']}"})

    for name, code in (("heterozygous", 1), ("missing", 3)):
        assert np.array_equal(numbers.from_text(post().json()[name], 150), (A.calls == code).sum(axis=1))
    for weights in ([0], [-2] * 36_000, [2**30 + 1] * 36_000):
        assert "each of the 36,000 markers" in post(weights=[numbers.to_text(weights)]).json()["message"]
    assert post(rows=numbers.to_text([150])).status_code == 400


def test_every_mix_of_files_and_a_colleagues_cohorts_aligns_alike_and_records_each_step(user, files):
    ann, bob = user("ann"), user("bob")
    shared = [bob.cohort(ann.upload(path, shared=True, missing="pairwise").id) for path in files[:2]]
    options = {"align": True, "absent": "missing", "geno": 0, "maf": 0.3, "client": bob}
    tables = [kinmul.multiply(a, b, **options) for a in (files[0], shared[0]) for b in (files[1], shared[1])]

    turned = B.calls.copy()
    turned[:, ::5] = 2 - turned[:, ::5]
    both = np.vstack([A.calls[:, SHARED_COLUMNS], turned]).astype(int)
    frequency = both.mean(axis=0) / 2
    kept = (both < 3).all(axis=0) & (np.minimum(frequency, 1 - frequency) >= 0.3)
    for table in tables:
        assert np.array_equal(table, both[:150, kept] @ both[150:, kept].T)
    assert len({tuple(side["digest"] for side in inputs(table)) for table in tables}) == 1

    steps = inputs(tables[-1])[1]["steps"]
    assert [step["step"] for step in steps] == ["read", "stored", "absent", "align", "pooled", "geno", "maf"]
    assert shared[1].info.digest in steps[1]["value"] and shared[0].id in steps[3]["value"]
    assert steps[3]["counts"] == {"matched": 12_000, "swapped": 2400}
    assert (steps[6]["value"], steps[6]["markers"]) == (0.3, kept.sum())
    assert "a minor allele frequency below 0.3" in tables[-1].provenance["methods"]


def test_variant_sites_give_the_pairs_of_all_sites_whichever_side_is_stored(user, tmp_path):
    client, people = user("ann"), study(30, 2001, seed=3)
    whole, panel = write(people.take([4]), tmp_path / "all.vcf"), write(people, tmp_path / "panel.bed")
    sparse, out = write(variant_sites(people.take([4])), tmp_path / "some.vcf"), tmp_path / "out.kin0"
    expected = kinmul.kinship(whole, panel, maf=0.2, client=client).to_pandas()
    with pytest.raises(kinmul.Refused, match="--absent ref,missing"):
        kinmul.kinship(client.upload(sparse), panel, align=True, client=client)
    for a, absent in (sparse, "ref,missing"), (client.upload(sparse, absent="ref"), None):
        for b in (panel, client.upload(panel)):
            pairs = kinmul.kinship(a, b, align=True, maf=0.2, absent=absent, client=client)
            assert pairs.to_pandas().equals(expected)
    assert "taken as homozygous reference" in pairs.provenance["methods"]
    run(client.env, "kinship", sparse, panel, "--align", "--absent", "ref,missing", "-o", out)
    for words in [], ["--absent", "ref"], ["--absent", "ref,missing"]:
        run(client.env, "verify", out, sparse, panel, "--align", *words)
    with pytest.raises(kinmul.Refused, match="not made from"):
        kinmul.verify(out, sparse, panel, align=True, absent="missing,missing")


def as_an_earlier_version_recorded(path):
    """It recorded no declaration, and it called the step that filled sites or calls `absent`."""
    notes = json.loads(path.read_text())
    for side in notes["provenance"]["inputs"]:
        side["steps"] = [
            step | {"step": "absent", "value": "ref"} if step["step"].startswith("absent") else step
            for step in side["steps"]
            if step["step"] != "absent" or step["counts"]
        ]
    path.write_text(json.dumps(notes))


@pytest.mark.parametrize("words", ["merged,ref", "missing,ref", "missing,missing", "ref,ref"])
def test_verify_finds_the_words_of_a_stored_cohort_and_of_an_earlier_version(user, tmp_path, words):
    client, people, out = user("ann"), study(5, 2001, seed=3), tmp_path / "out.npy"
    joint = variant_sites(people.take(slice(4)))
    joint.calls[joint.calls == 0] = 3
    files = (
        write(joint, tmp_path / "merged.vcf"),
        write(variant_sites(people.take([4])), tmp_path / "her.vcf"),
    )
    stored = client.upload(files[0], absent="merged")
    kinmul.multiply(stored, files[1], align=True, absent=words, client=client).save(out)
    for absent in None, words:
        assert kinmul.verify(out, *files, align=True, absent=absent).caveats == ()
    as_an_earlier_version_recorded(out.with_suffix(".npy.json"))
    [caveat] = kinmul.verify(out, *files, align=True).caveats
    assert "Nobody declared" in caveat


def test_verify_takes_the_commands_own_word_although_it_filled_nothing(user, tmp_path):
    client, people, out = user("ann"), study(9, 201, seed=3), tmp_path / "out.npy"
    files = (
        write(people.take(slice(4), slice(150)), tmp_path / "chip.bed"),
        write(people.take(slice(4, None)), tmp_path / "joint.vcf"),
    )
    stored = client.upload(files[0], absent="missing")
    kinmul.multiply(stored, files[1], align=True, absent="ref", client=client).save(out)
    assert kinmul.verify(out, *files, align=True, absent="ref").provenance_compared


@pytest.mark.filterwarnings("ignore:The new samples")
def test_verify_finds_the_word_of_each_batch(user, tmp_path):
    client, people, out = user("ann"), study(30, 2001, seed=3), tmp_path / "out.npy"
    first = write(people.take(slice(20)), tmp_path / "panel.bed")
    chip = write(people.take(slice(20, 29), slice(1500)), tmp_path / "chip.bed")
    her, options = write(variant_sites(people.take([29])), tmp_path / "her.vcf"), {"missing": "pairwise"}
    grown = client.append(client.upload(first), chip, align=True, absent="missing", **options)
    grown = client.append(grown, her, align=True, absent="ref", **options)
    kinmul.multiply(grown, client=client, **options).save(out)
    people.calls[20:29, 1500:] = 0
    assert np.array_equal(np.load(out), people.calls.astype(int) @ people.calls.T)
    assert kinmul.verify(out, first, batches=[chip, her], align=True, **options).caveats == ()


def test_a_merged_file_that_was_stored_unasked_is_refused(user, tmp_path, monkeypatch):
    client, people = user("ann"), study(30, 201)
    people.calls[people.calls == 0] = 3
    monkeypatch.setattr("kinmul.data.cohorts.absent.settle_calls", lambda source, *_: source)
    stored = client.upload(write(people, tmp_path / "merged.vcf"), missing="pairwise")
    with pytest.raises(kinmul.Refused, match="again with --absent merged"):
        kinmul.kinship(stored, missing="pairwise", client=client)
    with pytest.raises(kinmul.Refused, match=r"bcftools merge.*again with --absent merged"):
        client.submit(stored)


@pytest.mark.parametrize("order", [1, -1], ids=["files first", "stored first"])
def test_a_result_is_reused_between_filtered_files_and_the_same_filter_of_their_cohort(user, files, order):
    client = user("ann")
    sides = files[0], client.upload(files[0], missing="pairwise")
    for side, is_reused in zip(sides[::order], (False, True), strict=True):
        job = kinmul.kinship(side, maf=0.2, missing="pairwise", client=client, detach=True)
        job.result()
        assert job.info.reused == is_reused


def test_the_command_line_filters_stored_cohorts(user, files, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    client = user("ann")
    client.upload(files[2], "tall")
    Path("keep.txt").write_text("".join(f"fs{row} s{row}\n" for row in range(0, 9000, 300)))
    run(client.env, *["cohorts", "filter", "tall", "--keep", "keep.txt", "--name", "few"])
    run(client.env, *["multiply", "few", "--maf", "0.2", "-o", "t.npy"])
    run(client.env, "verify", "t.npy", str(files[2]), *["--keep", "keep.txt", "--maf", "0.2"])


@pytest.mark.parametrize(
    ("options", "why"),
    [
        ({"keep": ["nobody"]}, "has none of the 1 samples to keep"),
        ({"extract": ["rs1", "1:101", "1:102"]}, "--extract finds only 1 of 3"),
        ({"extract": ["1:101"]}, "is empty: it has 150 samples and 0 markers"),
        ({"keep": ["s1", "s2"]}, f"has {(A.calls[1:3] == 3).sum():,} missing calls"),
        ({"maf": 0.6}, "--maf is a share from 0 to 0.5"),
        ({"b": 1, "autosomes": True}, "pass --align to use the 12,000"),
    ],
)
def test_refusals_are_those_for_files_and_leave_nothing_stored(user, files, options, why):
    client = user("ann")
    stored = [client.upload(path, missing="pairwise") for path in files[: 1 + ("b" in options)]]
    before = client.me().stored_bytes
    for sides in (files, stored):
        with pytest.raises(kinmul.Refused, match=why):
            kinmul.multiply(sides[0], client=client, **options | ({"b": sides[1]} if "b" in options else {}))
    assert client.me().stored_bytes == before


def test_counts_and_batches_over_several_chunks(user, files, monkeypatch):
    monkeypatch.setattr(deriving, "BATCH", 1)
    client = user("ann")
    stored = client.upload(files[2])
    assert np.array_equal(
        stored.counts(), np.stack([(TALL.calls == code).sum(axis=0) for code in range(4)], 1)
    )
    derived = stored.filter(keep=TALL.samples[5:], extract=["rs1", "rs40"])
    assert derived.info.digest == client.upload(TALL.calls[5:, [1, 40]]).info.digest


def test_a_derived_cohort_counts_against_the_quota_of_whoever_asked(user):
    ann, bob = user("ann"), user("bob")
    shared = ann.upload(np.ones((4000, 16_000), np.int8), shared=True)
    before = ann.me().stored_bytes
    bob.cohort(shared.id).filter("first")
    assert bob.me().stored_bytes > QUOTA / 2 and ann.me().stored_bytes == before
    with pytest.raises(kinmul.Refused, match="quota"):
        bob.cohort(shared.id).filter("second")


def test_deleting_a_cohort_deletes_its_unnamed_copies_and_leaves_the_named(user, files):
    client = user("ann")
    stored = client.upload(files[2])
    unnamed = stored.filter(keep=TALL.samples[:9])
    unnamed.filter(keep=TALL.samples[:8])
    named = unnamed.filter("kept", keep=TALL.samples[:7])
    stored.delete()
    assert [cohort.id for cohort in client.cohorts() if cohort.info.user == client.me().name] == [named.id]
    assert np.array_equal(client.submit(named).result(), matrices.product(TALL.calls[:7], TALL.calls[:7]))


@pytest.mark.parametrize("parent_goes", [False, True])
def test_a_slower_run_of_the_same_filter_neither_deletes_nor_returns_the_cohort_that_was_named(
    user, files, monkeypatch, parent_goes
):
    monkeypatch.setattr(deriving, "BATCH", 1)
    client = user("ann")
    stored, named = client.upload(files[2]), []

    def overtake(*_):
        if not named:
            named.append(stored.filter(keep=TALL.samples[1:]))
            named[0].rename("qc")
            if parent_goes:
                stored.delete()

    if parent_goes:
        with pytest.raises(kinmul.Refused, match="you have no cohort"):
            stored.filter(keep=TALL.samples[1:], progress=overtake)
    else:
        stored.filter(keep=TALL.samples[1:], progress=overtake).delete()
    assert client.cohort("qc").id == named[0].id


@pytest.mark.parametrize("ending", ["unshare", "delete"])
def test_a_copy_of_a_colleagues_cohort_lasts_no_longer_than_the_share(user, files, ending):
    ann, bob = user("ann"), user("bob")
    original, bobs_name, carl = ann.upload(files[2]), bob.me().name, user("carl").me().name
    original.share_with(bobs_name)
    copy = bob.cohort(original.id).filter("mine", keep=TALL.samples[:9])
    second = copy.filter("mine too", maf=0.1)
    for action in (copy.share, second.share, lambda: second.share_with(carl)):
        with pytest.raises(kinmul.Refused, match="cannot share"):
            action()
    job = bob.submit(second)
    job.result(archived=True)
    with pytest.raises(kinmul.Refused, match=f"another user's cohort {original.id}"):
        job.share_with(carl)
    uses = [(entry.actor, entry.detail) for entry in ann.audit_log(original.id) if entry.action == "use"]
    assert uses == [(bobs_name, job.id)]
    job.delete()
    assert not {copy.id, second.id} & {cohort.id for cohort in ann.cohorts()}
    original.stop_sharing_with(bobs_name) if ending == "unshare" else original.delete()
    assert not {copy.id, second.id} & {cohort.id for cohort in bob.cohorts()}
    for action in (copy.counts, copy.labels, second.filter, lambda: bob.submit(second)):
        with pytest.raises(kinmul.Refused, match="you have no cohort"):
            action()
    wait_until(lambda: bob.me().stored_bytes == 0, "the copies to be collected")


def test_the_routes_open_nothing_that_is_not_shared_and_refuse_choices_out_of_range(cluster, user, files):
    ann, bob = user("ann"), user("bob")
    original = ann.upload(files[2])
    headers = {"Authorization": f"Bearer {bob.env['KINMUL_TOKEN']}"}

    def post(path, **body):
        return httpx.post(f"{cluster.url.split(',')[0]}/v1/{path}", json=body, headers=headers, timeout=120)

    def derive(rows=(0, 1), columns=(3,), swapped=(), first_chunk=0):
        lists = {"rows": rows, "columns": columns, "swapped": swapped}
        return post(
            f"uploads/{upload}/derive",
            first_chunk=first_chunk,
            **{k: numbers.to_text(v) for k, v in lists.items()},
        )

    new = {"key": "k", "samples": 2, "markers": 1}
    assert post(f"cohorts/{original.id}/counts").status_code == 404
    assert post("uploads", **new, parent=original.id).status_code == 404
    original.share()
    upload = post("uploads", **new, parent=original.id).json()["id"]
    wrong = [{"rows": r} for r in ([0], [1, 0], [0, 9000], [-1, 0])] + [
        {"columns": c} for c in ([41], [1, 2])
    ]
    for choice in [*wrong, {"swapped": [1]}, {"first_chunk": 1}]:
        assert derive(**choice).status_code == 400, choice
    digests = derive().json()["digests"]
    assert post(f"uploads/{upload}/complete", digests=digests, shared=True).status_code == 400
    assert post(f"uploads/{upload}/complete", digests=digests).status_code == 200
    free = post("uploads", **new | {"key": "free"}, first_chunk=digests[0]).json()
    assert free["earlier"] is None
    assert post(f"uploads/{free['id']}/complete", digests=digests, earlier=upload).status_code == 400
    original.share(False)
    assert derive().status_code == 404


def test_frozen_and_killed_workers_cost_only_time_and_one_that_misreads_is_quarantined(cluster, user, files):
    client = user("ann")
    stored, expected = client.upload(files[2]), client.upload(files[2], maf=0.2).info.digest
    frozen, liar, *_ = cluster.workers
    frozen.freeze()
    liar.kill()
    assert stored.filter("despite faults", maf=0.2).info.digest == expected
    frozen.thaw()
    cluster.wait_for_state("down", liar)
    liar.restart({"KINMUL_DRILL": "misread"})
    cluster.wait_for_state("live")

    def caught():
        assert stored.filter("again", maf=0.2).info.digest == expected
        client.cohort("again").delete()
        return [worker.name for worker in client.workers() if worker.quarantined]

    assert wait_until(caught, "the worker that misreads to be asked") == liar.workers
    cluster.revive()
