"""Which files a researcher means, and which reader each takes."""

import glob
import os
import re
from collections.abc import Sequence
from pathlib import Path

from kinmul.genotypes.formats import bed, isolated
from kinmul.genotypes.formats.panel import Panel, bad_file

Location = str | os.PathLike[str]

_READERS = {
    ".bed": "bed",
    ".pgen": "pgen",
    ".vcf": "vcf",
    ".vcf.gz": "vcf",
    ".vcf.bgz": "vcf",
    ".bcf": "vcf",
    ".vcz": "vcz",
    ".zarr": "vcz",
    ".npy": "npy",
}
_COMPANIONS = {".bim": ".bed", ".fam": ".bed", ".pvar": ".pgen", ".psam": ".pgen"}


def is_path(text: str) -> bool:
    """Whether this names files, even absent ones, rather than a stored cohort."""
    return "/" in text or text.endswith(tuple(_READERS)) or any(map(_reader, _expand(text)))


def find(locations: Sequence[Location]) -> list[Path]:
    """Each location is a file, a PLINK prefix, or a pattern, whose files come as chr1, chr2, chr10."""
    paths: list[Path] = []
    for location in locations:
        if not (found := _expand(os.fspath(location))):
            raise bad_file(Path(location), "no such file")
        _refuse_conversions(found)
        paths += dict.fromkeys(found)
    for path in paths:
        if not _reader(path):
            raise bad_file(path, f"is of no format that kinmul reads: {', '.join(_READERS)}")
        if (_reader(path) == "npy") != (_reader(paths[0]) == "npy"):
            raise bad_file(path, f"cannot be joined with {paths[0]}: only one of them names its samples")
        if not (path.is_dir() if _reader(path) == "vcz" else path.is_file()) or not os.access(path, os.R_OK):
            raise bad_file(path, "is absent or cannot be read")
    if len({path.resolve() for path in paths}) < len(paths):
        raise bad_file(paths[0], "a file is listed twice, so its markers would count twice")
    return paths


def open_panel(path: Path) -> Panel:
    reader = _reader(path)
    return bed.read(path) if reader == "bed" else isolated.read(reader, path)


def _refuse_conversions(found: Sequence[Path]) -> None:
    by_stem: dict[str, Path] = {}
    for path in filter(_reader, found):
        if (other := by_stem.setdefault(str(path).removesuffix(_suffix(path)), path)) != path:
            raise bad_file(
                path, f"matches beside {other.name}, so markers could count twice; name one format"
            )


def _suffix(path: Path) -> str:
    return next(filter(path.name.endswith, _READERS), "")


def _reader(path: Path) -> str:
    return _READERS.get(_suffix(path), "")


def _expand(text: str) -> list[Path]:
    if os.path.isfile(text) or (os.path.isdir(text) and _reader(Path(text))):
        names = [text]
    else:
        names = [text + suffix for suffix in (".bed", ".pgen") if os.path.isfile(text + suffix)][:1]
    paths = map(Path, names or sorted(glob.glob(text), key=_natural))
    return [p.with_suffix(_COMPANIONS[p.suffix]) if p.suffix in _COMPANIONS else p for p in paths]


def _natural(name: str) -> str:
    return re.sub(r"\d+", lambda number: number[0].zfill(20), name)
