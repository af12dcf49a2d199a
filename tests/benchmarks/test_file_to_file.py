import shutil

import bed_reader
import numpy as np
import pandas as pd
import pytest

from benchmarks import file_to_file, interfaces
from benchmarks.inputs import write_bed
from tests import needs

# For each case, a file of the answer, and the column of it that is spoilt.
ANSWERS = {
    "table": ("npy", None),
    "pairs": ("kin0", "IBS0"),
    "vcf-pairs": ("kin0", "KINSHIP"),
    "grm": ("grm.bin", None),
    "qc": ("vmiss", "MISSING_CT"),
    "pca": ("eigenvec", "PC2"),
}


@needs.program("plink2")
def test_the_command_and_its_peers_give_the_same_answers_and_another_is_noticed(capsys, tmp_path):
    words = "--samples 300 --markers 3000 --min 0.15 --rounds 1 --workers 3 --plink2-memory 1000"
    file_to_file.main([*words.split(), "--plink2-threads", "2", "--keep", str(tmp_path), "--cases", *ANSWERS])
    assert capsys.readouterr().out.count("the same answer") == len(ANSWERS)
    for name, (ending, column) in ANSWERS.items():
        folder, agree = tmp_path / f"{name}-0", file_to_file.CASES[name].agree
        for path in list(folder.glob("theirs.*")):
            shutil.copy(path, folder / path.name.replace("theirs", "ours"))
        assert agree(folder)
        ours = folder / f"ours.{ending}"
        if column:
            pd.read_table(ours).assign(**{column: 7}).to_csv(ours, sep="\t", index=False)
        else:
            ours.write_bytes(ours.read_bytes()[:-4] + bytes(4))
        assert not agree(folder), name


@pytest.mark.parametrize("error", [0, 1])
def test_one_wrong_entry_is_noticed_without_a_peer(tmp_path, error):
    for name in "ab":
        write_bed(tmp_path / f"{name}.bed", 30, 4500)
    a, b = (bed_reader.open_bed(tmp_path / f"{name}.bed").read() for name in "ab")
    table = (a @ b.T).astype(np.int32)
    table[7, 11] += error
    np.save(tmp_path / "ours.npy", table)
    assert interfaces.is_the_product(tmp_path) == (not error)
