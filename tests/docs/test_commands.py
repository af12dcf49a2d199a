"""The manual's commands work as they are printed. Those for researchers are run, and all others parsed."""

import os
import re
import shlex
import subprocess
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.cli import main
from tests.cluster import KINMUL
from tests.genotypes.writers import study, variant_sites, write

ROOT = Path(__file__).parents[2]
FOR_RESEARCHERS = "using", "files", "qc", "kinship", "pc-relate", "grm", "pca", "stored-cohorts"
COHORTS = "york.bed", "biobank.bed", "herd.bed", "calves.bed", "candidates.bed", "march.bed", "leeds.bed"
ON_OTHER_ARRAYS = "leeds.vcf.gz", "newcomers.bed", "other-array.bed"


def commands_of(page):
    blocks = "\n".join(re.findall(r"(?ms)^```sh\n(.*?)^```", page.read_text())).replace("\\\n", " ")
    lines = re.findall(r"(?m)^\s*kinmul ([^|&>\n]*)", blocks)
    return [shlex.split(line, comments=True) for line in lines]


def write_inputs():
    data = study(12 * 30, 1500)
    parts = (data.take(slice(top, top + 30)) for top in range(0, 360, 30))
    for name in COHORTS:
        write(next(parts), Path(name))
    for name in ON_OTHER_ARRAYS:
        write(next(parts).take(columns=np.arange(1500) % 9 > 0), Path(name))
    write(variant_sites(next(parts).take(slice(1))), Path("ann.vcf.gz"))
    families = variant_sites(next(parts))
    write(replace(families, calls=np.where(families.calls, families.calls, 3)), Path("families.vcf.gz"))
    write(data.take(slice(180, 210), np.arange(1500) % 9 > 0), Path("leeds-array.bed"))
    for number in range(3):
        write(
            data.take(slice(30), slice(500 * number, 500 * number + 500)), Path(f"york_chr{number + 1}.bed")
        )
    np.save("lines.npy", data.calls[:30].astype(np.int8) - 1)
    for name in "adults.txt", "founders.txt", "keep.txt":
        Path(name).write_text("".join(f"f{each} {each}\n" for each in data.samples[:25]))
    lines = (f"{each.name} {each.other} {each.counted} 0.4\n" for each in data.markers)
    Path("base.afreq").write_text("ID REF ALT ALT_FREQS\n" + "".join(lines))


@pytest.mark.parametrize("page", FOR_RESEARCHERS)
def test_a_pages_commands_run_in_their_order(cluster, tmp_path, monkeypatch, page):
    monkeypatch.chdir(tmp_path)
    write_inputs()
    with cluster.connect() as admin:
        token = admin.add_user(page)
    commands = commands_of(ROOT / f"docs/{page}.md")
    assert commands
    with cluster.connect(token) as client:
        for words in commands:
            if "ID" in words:
                ids = [client.upload(study(5, 50, seed=seed).calls).id for seed in range(words.count("ID"))]
                words = [ids.pop() if word == "ID" else word for word in words]
            if words[0] == "upload" or words[1:2] == ["filter"]:  # a later example may begin afresh
                forget(client, words[words.index("--name") + 1])
            if "--align" in words:  # for which the two must differ in their markers
                words = ["leeds-array.bed" if word == "leeds.bed" else word for word in words]
            jobs = (job.id for job in client.jobs())
            words = [next(jobs) if word == "JOB" else word for word in words if word != "..."]
            env = os.environ | cluster.env | {"KINMUL_TOKEN": token}
            done = subprocess.run([*KINMUL, *words], env=env, capture_output=True, text=True)
            assert done.returncode == 0, f"kinmul {shlex.join(words)}\n{done.stderr}"


def forget(client, name):
    try:
        client.cohort(name).delete()
    except kinmul.Refused as refusal:
        assert refusal.reason == "not-found"


@pytest.mark.parametrize(
    "page", [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))], ids=lambda page: page.name
)
def test_every_command_and_option_exists(page):
    root = main._application(main.COMMANDS)
    for words in commands_of(page):
        command, rest = root, words
        while rest and rest[0] in getattr(command, "commands", ()):
            command, rest = command.commands[rest[0]], rest[1:]
        known = {name for option in command.params for name in (*option.opts, *option.secondary_opts)}
        given = {word.partition("=")[0] for word in rest if re.match(r"--?[a-z]", word)}
        assert given <= known | {"--help"}, words
        assert not (hasattr(command, "commands") and rest and not rest[0].startswith("-")), words
