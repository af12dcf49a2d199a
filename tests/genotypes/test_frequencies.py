"""--maf and --geno keep the markers that plink2 keeps."""

import subprocess

import numpy as np
import pytest

from kinmul.data.cohorts.sources import open_source
from kinmul.data.packing import count_by_marker, count_by_sample, pack
from tests import needs
from tests.genotypes.writers import codes, study, write


@pytest.mark.parametrize("rows", [1, 2, 3, 254, 255, 256, 1000])
def test_counts_by_marker(rows):
    calls = np.random.default_rng(rows).integers(4, size=(rows, 13))
    calls[:, :4] = np.arange(4)
    expected = np.stack([(calls == code).sum(axis=0) for code in range(4)], axis=1)
    assert np.array_equal(count_by_marker(pack(calls), 13), expected)


@pytest.mark.parametrize("columns", [1, 383, 384, 385, 8064, 8065, 20_000])
def test_counts_by_sample_also_where_every_code_is_the_same(columns, either):
    calls = np.random.default_rng(columns).integers(4, size=(7, columns))
    calls[:4] = np.arange(4)[:, None]
    expected = np.stack([(calls == code).sum(axis=1) for code in range(4)], axis=1)
    assert np.array_equal(count_by_sample(pack(calls), columns), expected)


@needs.program("plink2")
@pytest.mark.parametrize(
    "options", [{"maf": 0.15}, {"geno": 0.07}, {"maf": 0.29, "geno": 0.05}, {"maf": 0.5}]
)
def test_the_markers_are_plink2s_also_on_the_threshold(options, tmp_path):
    data = study(130, 3000, missing=0.04)
    data.calls[:, :1000] %= 3
    data.calls[:, 5], data.calls[:, 6] = 3, 0
    (tmp_path / "keep").write_text("".join(f"f{sample} {sample}\n" for sample in data.samples[15:115]))
    path = write(data, tmp_path / "a.bed")
    words = [f"--{name} {value}" for name, value in options.items()]
    command = f"plink2 --threads 1 --memory 1000 --bfile a --keep keep --write-snplist {' '.join(words)}"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    theirs = (tmp_path / "plink2.snplist").read_text().split()
    source = open_source(path, missing="pairwise", keep=tmp_path / "keep", **options)
    assert [marker.name for marker in source.labels.markers] == theirs
    assert np.array_equal(codes(source), data.calls[15:115, [int(name[2:]) for name in theirs]])
    assert [step.step for step in source.steps] == ["read", "keep", *sorted(options)]
