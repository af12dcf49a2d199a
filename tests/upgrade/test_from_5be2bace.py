"""The folder and the backup of commit 5be2bace open whole, and what kinmul says of their results is true.

The archive beside this file is what that version wrote, as `make_prepared.py` describes. Never make it anew
with a later version.
"""

import json
import tarfile
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.builds import this_build
from kinmul.config import load
from kinmul.coordinator.results.preparation import OF_ANOTHER_PROGRAM
from kinmul.supervision import ports
from tests.upgrade.prepared import fingerprint
from tests.upgrade.test_from_9484253 import in_place, restored

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

PAIRWISE = {"missing": "pairwise"}
GROWN = {"batches": ["second.bed", "third.bed"], "mind": 0.05, "align": True, "absent": "missing"} | PAIRWISE
OF_REGISTER = [
    "Batch 1: The genotypes of 80 samples at 4,000 markers were read",
    "(--mind 0.05; 4 poorly called samples left out; 76 samples remained)",
    "2 further batches were appended, which made 145 samples (1 poorly called sample left out",
    "did not record which filters and thresholds a batch had",
]
# For each result: its files, the options that verify it, and what its paragraph must say, in order.
RESULTS = {
    "grown.kin0": (["first.bed"], GROWN, [*OF_REGISTER, "The whole cohort: Only autosomal"]),
    "view.grm.bin": (
        ["first.bed"],
        GROWN | {"remove": ["s5", "s85"], "maf": 0.05},
        [*OF_REGISTER, "(--remove; 2 listed samples left out; 143 samples remained)", "(--maf 0.05; "],
    ),
    "filled.kin0": (
        ["panel.bed", "few.vcf.gz"],
        {"align": True, "absent": "ref"},
        [
            "140 samples",
            "(--align; ",
            "second cohort",
            "absent sites taken as homozygous reference",
            "(--align; ",
        ],
    ),
    "aligned.kin0": (
        ["panel.bed", "third.bed"],
        {"align": True, "absent": "missing", "maf": 0.1} | PAIRWISE,
        ["450 unshared markers left out", "(--maf 0.1; ", "not recorded whether", "with swapped alleles"],
    ),
    "merged.kin0": (["merged.vcf.gz"], {"absent": "merged"}, ["missing calls taken as homozygous reference"]),
    "panel.eigenvec": (["panel.bed"], {}, ["The first 2 components (--pcs 2) are of 120 training samples"]),
    "adjusted.kin0": (["panel.bed"], {}, ["training samples had no pair", "stood out from the noise"]),
}


def unpack(folder, commit="5be2bace"):
    with tarfile.open(Path(__file__).with_name(f"{commit}.tar.xz")) as archive:
        archive.extractall(folder)
    return json.loads((folder / "facts.json").read_text())


@pytest.fixture(scope="module", params=[in_place, restored])
def upgraded(request, tmp_path_factory):
    facts = unpack(folder := tmp_path_factory.mktemp("old"))
    with request.param(folder) as cluster, cluster.connect(facts["token"]) as ada:
        yield ada, facts, folder / "files"


def assert_only_degrees_became_unknown(*paths):
    then, now = ([line.split("\t") for line in path.read_text().splitlines()] for path in paths)
    at = then[0].index("DEGREE")
    assert now[0] == then[0]
    for old, new in zip(then, now, strict=True):
        assert new in (old, [*old[:at], "unknown", *old[at + 1 :]])


@pytest.mark.parametrize("name", RESULTS)
def test_a_result_is_as_before_and_has_a_true_paragraph_and_passes_verify(
    upgraded, name, tmp_path, monkeypatch
):
    (ada, facts, folder), (files, options, phrases) = upgraded, RESULTS[name]
    result = ada.job(facts["jobs"][name]).result(120)
    saved = fingerprint(result, tmp_path / name)
    if name == "adjusted.kin0":
        with monkeypatch.context() as as_then:  # that version gave a degree even where KING contradicts it
            as_then.setattr("kinmul.analyses.kinship.doubted", lambda pairs: np.zeros(len(pairs), bool))
            saved = fingerprint(result, tmp_path / "then.kin0")
        assert_only_degrees_became_unknown(tmp_path / "then.kin0", tmp_path / name)
    assert saved == facts["saved"][name]
    versions, rest = result.provenance["versions"], result.provenance["methods"]
    assert versions == {"computed": "0.2.0", "served": this_build(), "clients": "not recorded"}
    assert kinmul.__version__ not in rest and OF_ANOTHER_PROGRAM not in rest
    for phrase in "kinmul 0.2.0 (the exact build was not recorded)", *phrases, "whose build was not recorded":
        assert phrase in rest, result.provenance["methods"]
        rest = rest.partition(phrase)[2]
    monkeypatch.chdir(folder)
    assert kinmul.verify(tmp_path / name, *files, **options).provenance_compared


def test_a_reused_result_keeps_its_build_and_a_new_batch_is_told_apart_from_the_old(upgraded):
    ada, facts, folder = upgraded
    reused = kinmul.kinship(ada.cohort("register"), client=ada, min=0.1, **PAIRWISE).provenance
    assert reused["computed_by"] == facts["jobs"]["grown.kin0"] and reused["versions"]["computed"] == "0.2.0"
    again = {"keep": ["s20", "s21"], "mind": 0.1, "allow_duplicate_ids": True}
    paragraph = (
        ada.submit(ada.append("register", folder / "panel.bed", **again), **PAIRWISE)
        .result()
        .provenance["methods"]
    )
    assert (
        all(phrase in paragraph for phrase in OF_REGISTER) and f"kinmul {this_build()} among 147" in paragraph
    )
    assert (
        "--mind 0.1;" in paragraph.partition("Batch 4: ")[2] and "whose build was not recorded" in paragraph
    )


def test_a_folder_that_was_moved_opens_although_its_ledgers_port_is_taken(tmp_path):
    facts = unpack(tmp_path)
    [ledger] = load(tmp_path / "cluster/cluster.toml").nodes_of("ledger")
    ports.claim(ledger.port)  # as another cluster would, unless one has
    with in_place(tmp_path) as cluster:
        assert cluster["ledger-0"].ports[0] != ledger.port
        with cluster.connect(facts["token"]) as ada:
            result = ada.job(facts["jobs"]["merged.kin0"]).result(120)
            assert fingerprint(result, tmp_path / "merged.kin0") == facts["saved"]["merged.kin0"]
