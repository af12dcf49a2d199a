"""`kinmul kinship` on a real cluster: against a direct count, and on real people against plink2."""

import decimal
import json
import os
import shutil
import subprocess
import tarfile
from collections import Counter
from pathlib import Path

import bed_reader
import numpy as np
import pytest

import kinmul
from kinmul.data.labels import Marker
from kinmul.errors import Corrupt
from tests import needs
from tests.cluster import KINMUL
from tests.genotypes.writers import Study, study, write

EXAMPLES = Path("/usr/share/doc/bolt-lmm/examples/examples.tar.xz")
COUNTS = ("NSNP", "HETHET", "IBS0")


@pytest.fixture
def run(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def run(words, *, succeeds=True):
        done = subprocess.run(
            [*KINMUL, *words.split()], env=os.environ | cluster.env, capture_output=True, text=True
        )
        assert (done.returncode == 0) == succeeds, done.stderr
        return done

    return run


def read_kin0(path, key=tuple):
    """{(IID1, IID2): (NSNP, HETHET, IBS0, KINSHIP)}"""
    header, *lines = (line.split("\t") for line in Path(path).read_text().splitlines())
    assert header[0].startswith("#")
    rows = [dict(zip([header[0][1:], *header[1:]], line, strict=True)) for line in lines]
    pairs = {
        key((row["IID1"], row["IID2"])): (*(int(row[name]) for name in COUNTS), float(row["KINSHIP"]))
        for row in rows
    }
    assert len(pairs) == len(rows)
    return pairs


def count_directly(a, b, pairs):
    found = {}
    for i, j in pairs:
        both = (a.calls[i] < 3) & (b.calls[j] < 3)
        x, y = a.calls[i, both].astype(int), b.calls[j, both].astype(int)
        distance, het = int(((x - y) ** 2).sum()), int(min((x == 1).sum(), (y == 1).sum()))
        kinship = decimal.Context(prec=6).divide(2 * het - distance, 4 * het)
        counts = len(x), ((x == 1) & (y == 1)).sum(), (abs(x - y) == 2).sum()
        found[a.samples[i], b.samples[j]] = (*counts, float(kinship))
    return found


@pytest.mark.parametrize("missing", [0, 0.1])
def test_every_pair_within_a_cohort_equals_a_direct_count_over_its_autosomes(run, missing):
    data = study(41, 503, missing=missing).relabel(502, chromosome="X")
    write(data, Path("a.vcf.gz"))
    run("kinship a.vcf.gz --out a.kin0" + " --missing pairwise" * bool(missing))
    autosomal = data.take(columns=slice(502))
    expected = count_directly(autosomal, autosomal, zip(*np.triu_indices(41, 1), strict=True))
    assert list(read_kin0("a.kin0").items()) == list(expected.items())
    (told, _) = json.loads(Path("a.kin0.json").read_text())["provenance"]["inputs"]
    assert told["alignment"] == {"dropped_not_autosomal": 1}
    assert "820 pairs were counted again" in run("verify a.kin0 a.vcf.gz --missing pairwise").stderr
    assert (
        "not made from"
        in run("verify a.kin0 a.vcf.gz --missing pairwise --all-chromosomes", succeeds=False).stderr
    )


def test_two_cohorts_give_the_same_pairs_either_way_round_and_when_fetched_again(run):
    a, b = study(13, 301, missing=0.1), study(30, 301, seed=1)
    write(a, Path("a.bed"))
    write(b, Path("b.pgen"))
    run("kinship a.bed b.pgen --missing pairwise --out ab.kin0")
    job = json.loads(run("kinship b.pgen a.bed --missing pairwise --out ba.kin0 --json").stdout)
    run(f"fetch {job['id']} --out again.kin0")
    assert read_kin0("ab.kin0") == count_directly(a, b, np.ndindex(13, 30))
    assert read_kin0("ba.kin0") == read_kin0("again.kin0") == count_directly(b, a, np.ndindex(30, 13))
    assert kinmul.verify("ba.kin0", "b.pgen", "a.bed", missing="pairwise").provenance_compared


@pytest.mark.parametrize("code", ["", "--p 2 --q 2 --workers 4"])
def test_a_minimum_keeps_just_the_relatives_among_many_tiles(run, code):
    data = study(4500, 2000)
    relatives = [(0, 1), (7, 4499), (2047, 2048), (4100, 4498)]
    for i, j in relatives:
        data.calls[j, :1400] = data.calls[i, :1400]
    write(data, Path("a.bed"))
    run(f"kinship a --min 0.177 --no-reuse --out a.kin0 {code}")
    assert read_kin0("a.kin0") == count_directly(data, data, relatives)
    assert kinmul.verify("a.kin0", "a.bed").pairs == len(relatives)


def test_it_ends_with_the_degrees_contaminated_samples_and_swaps(run, cluster):
    data = study(60, 9000)
    data.calls[7] = data.calls[8]
    data.calls[20, data.calls[20] != data.calls[21]] = 1
    write(data, Path("a.bed"))
    said = run("kinship a.bed --min 0.0442 -o a.kin0").stderr
    lines = [line.split("\t") for line in Path("a.kin0").read_text().splitlines()[1:]]
    review = json.loads(Path("a.kin0.json").read_text())["review"]
    assert review["degrees"] == Counter(line[-1] for line in lines) and "by degree: duplicate 1, " in said
    assert f"more relatives than the others (1): s20 ({sum('s20' in line for line in lines)})." in said
    assert "or identical twins (1): s7 = s8." in said

    again = data.take([0, 1, 2, 3])
    again.samples[1:3] = "s2", "s1"
    write(again, Path("b.vcf"))
    said = run("kinship b.vcf a.bed --min 0.177 -o b.kin0").stderr
    assert "(2): s2 = s1, s1 = s2." in said and "two people (2 of the 4 that occur twice): s2, s1." in said
    review = kinmul.kinship("a.bed", "b.vcf", min=0.177, client=cluster.connect()).review()
    assert [(one.row, other.row) for one, other in review.one_id_two_people] == [(1, 2), (2, 1)]


def test_missing_calls_and_mismatched_markers_are_refused_and_nothing_is_written(run):
    data = study(10, 50)
    write(data, Path("a.bed"))
    write(data.relabel(5, counted="G", other="A"), Path("b.bed"))
    write(study(10, 50, missing=0.1), Path("c.bed"))
    assert "rs5" in run("kinship a.bed b.bed --out x.kin0", succeeds=False).stderr
    assert "--missing pairwise" in run("kinship c.bed --out x.kin0", succeeds=False).stderr
    assert not list(Path().glob("x.*"))


def test_a_stored_cohorts_sex_chromosomes_are_left_out_unless_they_are_asked_for(run):
    write(study(10, 50).relabel(49, chromosome="X"), Path("a.bed"))
    run("upload a.bed --name stored")
    assert "not autosomal 1" in run("kinship stored --out a.kin0").stderr
    assert {counts[0] for counts in read_kin0("a.kin0").values()} == {49}
    run("kinship stored --all-chromosomes --out a.kin0")
    assert {counts[0] for counts in read_kin0("a.kin0").values()} == {50}


def test_a_download_that_breaks_off_leaves_no_file(cluster, tmp_path):
    def break_off(done, total):
        if done == total:
            raise Corrupt("the last tile")

    client = cluster.connect()
    pairs = client.kinship(client.upload(study(10, 50).calls)).result()
    with pytest.raises(Corrupt):
        pairs.save(tmp_path / "a.kin0", break_off)
    assert not list(tmp_path.iterdir())


@pytest.fixture(scope="module")
def europeans(tmp_path_factory):
    """379 people of the 1000 Genomes Project, at 54,051 markers."""
    if not (EXAMPLES.exists() and shutil.which("plink2")):
        pytest.skip(needs.packages("plink2", "bolt-lmm-example"))
    folder = tmp_path_factory.mktemp("europeans")
    with tarfile.open(EXAMPLES) as archive:
        for member in archive:
            if Path(member.name).name in ("EUR_subset.bed", "EUR_subset.bim", "EUR_subset.fam"):
                (folder / Path(member.name).name).write_bytes(archive.extractfile(member).read())
    return folder / "EUR_subset.bed"


def load(path, blanked):
    bed = bed_reader.open_bed(path)
    columns = (bed.sid, bed.chromosome, bed.bp_position, bed.allele_1, bed.allele_2)
    calls = bed.read(dtype="int8").astype(np.uint8)
    calls[np.random.default_rng(0).random(calls.shape) < blanked] = 3
    markers = [Marker(*fields) for fields in zip(*(column.tolist() for column in columns), strict=True)]
    return Study(calls, bed.iid.tolist(), markers)


def plink2_king(bed):
    """Version 2.00a3.5's first pass can give an NSNP one too high. A pass over listed pairs does not."""
    for options in ("--out first", "--king-table-subset first.kin0 --out second"):
        argv = f"plink2 --make-king-table counts --memory 2000 --threads 2 {options}".split()
        subprocess.run([*argv, "--bfile", bed.with_suffix("")], check=True, capture_output=True)
    return read_kin0("second.kin0", frozenset)


def differences(ours, theirs):
    assert ours.keys() == theirs.keys()
    return [(pair, ours[pair], theirs[pair]) for pair in ours if ours[pair] != theirs[pair]]


@pytest.mark.parametrize("blanked", [0, 0.03])
def test_real_people_get_plink2s_counts_and_kinship(run, europeans, blanked):
    bed = write(load(europeans, blanked), Path("blanked.bed")) if blanked else europeans
    run(f"kinship {bed} --out ours.kin0" + " --missing pairwise" * bool(blanked))
    theirs = plink2_king(bed)
    assert len(theirs) == 379 * 378 // 2
    assert differences(read_kin0("ours.kin0", frozenset), theirs) == []
    run(f"kinship {bed} --min 0.02 --missing pairwise --out related.kin0")
    related = {pair: row for pair, row in theirs.items() if row[3] >= 0.02}
    assert related and differences(read_kin0("related.kin0", frozenset), related) == []
    for least in 0.02, 0.0884:
        run(f"kinship {bed} --min {least} --missing pairwise --screen sampled --out sampled.kin0")
        related = {pair: row for pair, row in theirs.items() if row[3] >= least}
        assert related and differences(read_kin0("sampled.kin0", frozenset), related) == []
    for name in ("ours.kin0", "second.kin0"):  # the second is plink2's
        assert kinmul.verify(name, bed, missing="pairwise").pairs == len(theirs)


@pytest.mark.parametrize("blanked", [0, 0.03])
def test_real_halves_align_to_plink2s_answer_after_shuffling_swapping_and_flipping(run, europeans, blanked):
    data, rng = load(europeans, blanked), np.random.default_rng(1)
    first, second = data.take(slice(190)), data.take(slice(190, None), rng.permutation(54_051))
    for column, marker in enumerate(second.markers):
        if rng.random() < 0.3:
            second.calls[:, column] = np.array([2, 1, 0, 3])[second.calls[:, column]]
            marker = marker._replace(counted=marker.other, other=marker.counted)
        if rng.random() < 0.1:
            marker = Marker(*marker[:3], *("TGCA"["ACGT".index(allele)] for allele in marker[3:]))
        second.markers[column] = marker
    write(first, Path("a.bed"))
    write(second, Path("b.bed"))
    run("kinship a.bed b.bed --align --out ours.kin0" + " --missing pairwise" * bool(blanked))

    telling = [{m.counted, m.other} not in ({"A", "T"}, {"C", "G"}) for m in data.markers]
    theirs = plink2_king(write(data.take(columns=telling), Path("whole.bed")))
    between = {
        pair: theirs[pair] for pair in (frozenset((i, j)) for i in first.samples for j in second.samples)
    }
    assert differences(read_kin0("ours.kin0", frozenset), between) == []
    report = json.loads(Path("ours.kin0.json").read_text())["provenance"]["inputs"][1]["alignment"]
    assert (report["matched"], report["dropped_ambiguous"]) == (46_227, 7_824)
    assert min(report["swapped"], report["flipped"], report["flipped_and_swapped"]) > 1000


def test_real_halves_on_different_genome_builds_are_refused(run, europeans):
    data = load(europeans, 0)
    second = data.take(slice(190, None))
    second.markers[8:] = [marker._replace(position=marker.position + 10**9) for marker in second.markers[8:]]
    write(data.take(slice(190)), Path("a.bed"))
    write(second, Path("b.bed"))
    refusal = run("kinship a.bed b.bed --align --min 0.0442 --out x.kin0", succeeds=False).stderr
    assert "of 54,051 markers" in refusal and "genome build" in refusal
    assert not list(Path().glob("x.*"))


def test_detached_jobs_are_fetched_later_with_the_same_files(run, cluster):
    write(study(41, 503), Path("a.bed"))
    for asked, written, files in (
        ("kinship a.bed --min 0", "-o {0}.kin0 --unrelated {0}.keep", [".kin0", ".keep"]),
        ("grm a.bed", "-o {0} --format gemma", [".grm.txt"]),
    ):
        assert "--detach" in run(f"{asked} --detach -o never", succeeds=False).stderr
        job = run(f"{asked} --detach").stdout.strip()
        run(f"fetch {job} {written.format('later')}")
        run(f"{asked} {written.format('now')}")
        assert all(Path(f"later{each}").read_text() == Path(f"now{each}").read_text() for each in files)
    assert "--unrelated" in run(f"fetch {job} -o never --unrelated nor", succeeds=False).stderr
    client = cluster.connect()
    client.job(kinmul.kinship("a.bed", min=0, client=client, detach=True).id).result().save("python.kin0")
    assert Path("python.kin0").read_text() == Path("now.kin0").read_text()
    assert kinmul.grm("a.bed", client, detach=True).result().shape == (41, 41)
