"""The files of one result belong together, and replace nothing that is not a result."""

import json
import os
import re
import threading
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.cli.kinship import download_pairs
from kinmul.cli.main import _application
from tests.genotypes.writers import study, write
from tests.waiting import wait_until

OLD = study(12, 60)
NEW = replace(study(12, 60, seed=1), samples=[f"t{row}" for row in range(12)])


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write(OLD, Path("old.bed"))
    write(NEW, Path("new.bed"))


@pytest.fixture
def refusal(cluster, monkeypatch):
    """What a command is refused with. It runs in this process, since starting another takes seconds."""
    for name, value in cluster.env.items():
        monkeypatch.setenv(name, value)

    def refusal(words):
        with pytest.raises(kinmul.Refused) as caught:
            _application(words.split()[:1])(words.split(), standalone_mode=False)
        return str(caught.value)

    return refusal


def contents(pattern="out*"):
    return {p.name: p.read_bytes() for p in Path().glob(pattern) if p.is_file() and "partial" not in p.name}


def with_unrelated(client, bed):
    download_pairs(client.kinship(client.upload(bed)), Path("out.kin0"), False, Path("out.keep"))


SAVERS = {
    "out.npy": lambda client, bed: kinmul.multiply(bed, client=client).save("out.npy"),
    "out.tsv": lambda client, bed: kinmul.multiply(bed, client=client, above=1).save("out.tsv"),
    "out.kin0": with_unrelated,
    "out.grm.bin": lambda client, bed: kinmul.grm(bed, client).save("out"),
    "out.grm.sp": lambda client, bed: kinmul.grm(bed, client, sparse=0.1).save("out"),
}


@pytest.mark.parametrize("main", SAVERS)
def test_at_every_step_of_a_download_a_result_is_old_or_new_or_lacks_its_main_file(client, main, monkeypatch):
    SAVERS[main](client, "old.bed")
    old, steps, real = contents(), [], os.replace

    def watched(source, target):
        steps.append(contents())
        real(source, target)
        steps.append(contents())

    monkeypatch.setattr(os, "replace", watched)
    SAVERS[main](client, "new.bed")
    new = contents()
    assert len(steps) >= 4 and new[main] != old[main] and not list(Path().glob("*partial*"))
    assert all(step in (old, new) or main not in step for step in steps)


def test_two_downloads_to_one_name_take_turns(client, monkeypatch):
    first, second = (kinmul.multiply(bed, client=client) for bed in ("old.bed", "new.bed"))
    rival, real = threading.Thread(target=second.save, args=["out.npy"]), os.replace

    def rival_is_done_or_waits():
        locks = [f":{lock.stat().st_ino} " for lock in Path().glob("*lock")]
        waiting = [line for line in Path("/proc/locks").read_text().splitlines() if "->" in line]
        return not rival.is_alive() or any(lock in line for lock in locks for line in waiting)

    def overtaken(source, target):
        real(source, target)
        if rival.ident is None:
            rival.start()
            wait_until(rival_is_done_or_waits, "the second download to get as far as it can")

    monkeypatch.setattr(os, "replace", overtaken)
    first.save("out.npy")
    rival.join()
    assert kinmul.verify("out.npy", "new.bed").provenance_compared


@pytest.mark.parametrize("other", ["new.bed", "renamed.bed", "old.bed --method vanraden"])
def test_another_matrix_in_another_format_is_refused_before_its_job(refusal, client, other):
    write(replace(OLD, samples=NEW.samples), Path("renamed.bed"))
    kinmul.grm("old.bed", client).save("out")
    before, jobs = contents(), len(client.jobs())
    said = refusal(f"grm {other} --sparse 0.1 --out out")
    assert "out.grm.bin is another matrix" in said
    assert (contents(), len(client.jobs())) == (before, jobs)


def test_only_the_same_matrix_is_saved_in_several_formats_and_each_keeps_its_provenance(client):
    (sparse := kinmul.grm("old.bed", client, sparse=0.1)).save("out")
    with pytest.raises(kinmul.Refused, match="another prefix"):
        kinmul.grm("new.bed", client).save("out", format="gemma")
    for format in ("gcta", "gemma"):
        kinmul.grm("old.bed", client).save("out", format=format)
    notes = json.loads(Path("out.grm.json").read_text())
    assert (notes["cutoff"], notes["other_formats"][".sp"]) == (0.1, sparse.provenance)


@pytest.mark.parametrize(
    "words",
    [
        "multiply calls.npy --out calls.npy",
        "multiply old.bed --out calls.npy",
        "multiply old.bed --above 1 --out old.fam",
        "kinship --out old.bed new.bed",
        "kinship --out out.kin0 --unrelated old.bed new.bed",
        "kinship old.bed --out renamed",
        "kinship old.bed --keep list --out out.kin0 --unrelated list",
        "kinship old.bed --out out.kin0 --unrelated out.kin0.json",
        "grm old.bed --keep list --out linked",
    ],
)
def test_an_output_replaces_neither_genotypes_nor_an_input(refusal, words):
    np.save("calls.npy", OLD.calls.astype("<i4"))
    write(OLD, Path("a.vcf.gz")).rename("renamed")
    Path("linked.grm.id").write_text("\n".join(OLD.samples))
    Path("list").symlink_to("linked.grm.id")
    before = contents("*")
    assert re.search("not replaced|is an input|written twice", refusal(words))
    assert contents("*") == before


def test_python_saves_over_no_genotypes_even_beside_an_earlier_tables_provenance(client):
    table, pairs = kinmul.multiply("old.bed", client=client), kinmul.kinship("old.bed", client=client)
    table.save("out.npy")
    np.save("out.npy", OLD.calls.astype("<i4"))
    before = contents("*")
    for save, name in ((table.save, "out.npy"), (pairs.save, "new.bim"), (pairs.save_unrelated, "new.fam")):
        with pytest.raises(kinmul.Refused, match="not replaced"):
            save(name)
    assert contents("*") == before
