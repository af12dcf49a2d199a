"""Whether kinmul's files, called ours, agree with a peer's, called theirs."""

from pathlib import Path

import numpy as np
import pandas as pd

BOTH = "ours", "theirs"


def same_table(folder: Path) -> bool:
    return np.array_equal(*(np.load(folder / f"{name}.npy", "r") for name in BOTH))


def same_pairs(folder: Path) -> bool:
    """NSNP is left out, since version 2.00a3.5 of plink2 makes it one too high for a few pairs."""
    ours, theirs = (
        sorted(
            (*sorted((pair.IID1, pair.IID2)), pair.HETHET, pair.IBS0, pair.KINSHIP)
            for pair in _read(folder / f"{name}.kin0").itertuples()
        )
        for name in BOTH
    )
    return bool(ours) and ours == theirs


def same_matrix(folder: Path) -> bool:
    entries, counts = (
        [np.fromfile(folder / f"{name}.grm.{ending}", "<f4") for name in BOTH] for ending in ("bin", "N.bin")
    )
    return _close(*entries, atol=1e-6) and np.array_equal(*counts)


def same_reports(folder: Path) -> bool:
    """Both print six digits."""
    return all(
        _close(*(_read(folder / f"{name}.{ending}").select_dtypes("number") for name in BOTH), 1e-10, 2e-5)
        for ending in ("smiss", "vmiss", "het", "afreq", "hardy")
    )


def same_components(folder: Path) -> bool:
    """Only the two components with structure can agree: plink2 stops long before the others converge."""
    ours, theirs = (_read(folder / f"{name}.eigenvec")[["PC1", "PC2"]].to_numpy() for name in BOTH)
    return bool(np.linalg.svd(ours.T @ theirs)[1].min() >= 0.9999)


def same_adjusted_pairs(folder: Path) -> bool:
    pairs = _read(folder / "ours.kin0")
    ours = np.column_stack([*(pairs[side].str[1:].astype(int) for side in ("IID1", "IID2")), pairs.KINSHIP])
    return len(ours) > 0 and _close(ours, np.loadtxt(folder / "theirs", ndmin=2), atol=1e-4)


def _read(path: Path) -> pd.DataFrame:
    return pd.read_table(path).rename(columns=lambda name: name.lstrip("#"))


def _close(ours: np.ndarray, theirs: np.ndarray, atol: float, rtol: float = 0) -> bool:
    return ours.shape == theirs.shape and np.allclose(ours, theirs, rtol, atol)
