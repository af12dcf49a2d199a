"""Expands paths, prefixes and patterns into genotype files, and chooses a reader for each."""

import glob
import gzip
import os
import re
import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from kinmul.data.cohorts.reading import Location, Reading
from kinmul.data.endings import COMPANIONS, COMPRESSED, OTHER_COMPANIONS, OTHER_FORMATS, READERS
from kinmul.data.formats import bed, isolated, pgen, pgen_records
from kinmul.data.panel import Panel, bad_file, check_name
from kinmul.errors import Refused

_BEGINNINGS = (bed.MAGIC[:2], b"##fileformat=VCF", b"BCF\x02", b"\x93NUMPY")


def is_path(text: str) -> bool:
    """Whether this names files, even absent ones, rather than a stored cohort."""
    if "/" in text or text.endswith(tuple(READERS)):
        return True
    return any(
        _reader(path) or (path.suffix and path.is_file()) for path in _expand(text) or _other_formats(text)
    )


def matching(text: str) -> list[Path]:
    """The genotype files that this could name."""
    return list(filter(_reader, _expand(text)))


def parts_of(path: Path) -> list[Path]:
    """Everything on disk that the reader of this file or Zarr folder may look at."""
    if path.is_dir():
        return [Path(folder, name) for folder, _, names in os.walk(path) for name in names]
    endings = [ending for ending, main in COMPANIONS.items() if path.suffix in (main, ".pgen")]
    return [path, *(path.with_suffix(ending + packed) for ending in endings for packed in ("", ".zst"))]


def find(locations: Sequence[Location]) -> list[Path]:
    """Each location is a file, a PLINK prefix, or a pattern, whose files come as chr1, chr2, chr10."""
    paths: list[Path] = []
    for location in locations:
        if not (found := _expand(os.fspath(location))):
            others = _other_formats(os.fspath(location))
            raise _unsupported(others[0]) if others else bad_file(Path(location), "no such file")
        _refuse_conversions(found)
        _refuse_derived_arrays(found)
        paths += dict.fromkeys(found)
    for path in paths:
        check_name(path)
        if not _reader(path):
            raise _unsupported(path)
        if (_reader(path) == "npy") != (_reader(paths[0]) == "npy"):
            raise bad_file(path, f"cannot be joined with {paths[0]}: only one of them names its samples")
        if not (path.is_dir() if _reader(path) == "vcz" else path.is_file()) or not os.access(path, os.R_OK):
            raise bad_file(path, "is absent or cannot be read")
    if len({path.resolve() for path in paths}) < len(paths):
        raise bad_file(paths[0], "a file is listed twice, so its markers would count twice")
    return paths


def open_panel(path: Path, reading: Reading) -> Panel:
    hard_calls, is_merged = reading.hard_calls, reading.absent == "merged"
    match _reader(path):
        case "bed":
            return bed.read(path)
        case "vcf":
            from kinmul.data.formats.vcf import reader  # only here, since it slows the start of every command

            return reader.read(path, hard_calls, is_merged)
        case "pgen" if records := pgen_records.decodable(path, hard_calls):
            return pgen.read(path, hard_calls, records)
        case "pgen":
            return isolated.read("pgen", path, hard_calls=hard_calls)
    return isolated.read(
        "vcz",
        path,
        hard_calls=hard_calls,
        allow_absent_chunks=reading.allow_absent_chunks,
        is_merged=is_merged,
    )


def is_zarr(path: Path) -> bool:
    return _reader(path) == "vcz"


def can_be_reread(path: Path, reading: Reading) -> bool:
    """Whether the slabs of its panel have a `place`."""
    return path.suffix == ".bed" or (
        path.suffix == ".pgen" and bool(pgen_records.decodable(path, reading.hard_calls))
    )


def main_file(name: str) -> str:
    """The .bed or .pgen file if this is one of its companions, and otherwise the name itself."""
    stem, suffix = os.path.splitext(name.removesuffix(".zst"))
    if suffix not in COMPANIONS:
        return name
    usual, hybrid = stem + COMPANIONS[suffix], stem + ".pgen"
    return hybrid if os.path.exists(hybrid) and not os.path.exists(usual) else usual


def holds_genotypes(path: Path) -> bool:
    """Whether an existing file is part of a cohort, by its name, its folder or its first bytes."""
    name = path.stem if path.suffix in COMPRESSED else path.name
    if name.lower().endswith((*READERS, *COMPANIONS, *OTHER_FORMATS, *OTHER_COMPANIONS)):
        return True
    if any(os.path.isdir(folder / "call_genotype") for folder in path.resolve().parents):
        return True
    for opener in (open, gzip.open):
        with suppress(OSError, EOFError, zlib.error), opener(path, "rb") as file:
            if file.read(32).startswith(_BEGINNINGS):
                return True
    return False


def _other_formats(prefix: str) -> list[Path]:
    return [Path(prefix + suffix) for suffix in OTHER_FORMATS if os.path.isfile(prefix + suffix)]


def _unsupported(path: Path) -> Refused:
    why = f"is not in a format that kinmul reads: {', '.join(READERS)}"
    if known := OTHER_FORMATS.get(Path(path.name.removesuffix(".gz")).suffix):
        remedy = f"convert it with `plink2 {known[1]} --make-pgen`"
        why = f"is in the {known[0]} format, which kinmul does not read; {remedy}"
    elif path.suffix in COMPRESSED and _reader(path.with_suffix("")):
        why += "; decompress it first"
    return bad_file(path, why)


def _refuse_conversions(found: Sequence[Path]) -> None:
    by_stem: dict[str, Path] = {}
    for path in filter(_reader, found):
        if (other := by_stem.setdefault(str(path).removesuffix(_suffix(path)), path)) != path:
            raise bad_file(
                path,
                f"matches beside {other.name}, so the wrong one could be read or markers could count twice; "
                "name one format",
            )


def _refuse_derived_arrays(found: Sequence[Path]) -> None:
    """Arrays do not name their markers, so only the file names show that chr17_qc.npy repeats chr17.npy."""
    arrays = {path.stem: path for path in found if _reader(path) == "npy"}
    for stem, path in arrays.items():
        for separator in re.finditer(r"[._-]", stem):
            if original := arrays.get(stem[: separator.start()]):
                raise bad_file(
                    path,
                    f"matches beside {original.name}, so markers could count twice; narrow the pattern, or "
                    "list the files one by one to `kinmul upload`",
                )


def _suffix(path: Path) -> str:
    return next(filter(path.name.endswith, READERS), "")


def _reader(path: Path) -> str:
    return READERS.get(_suffix(path), "")


def _expand(text: str) -> list[Path]:
    if os.path.isfile(text) or (os.path.isdir(text) and _reader(Path(text))):
        names = [text]
    else:
        names = [text + suffix for suffix in (".bed", ".pgen") if os.path.isfile(text + suffix)]
    return [Path(main_file(name)) for name in names or sorted(glob.glob(text), key=natural)]


def natural(name: str) -> str:
    """A key that sorts chr2 before chr10."""
    return re.sub(r"\d+", lambda number: number[0].zfill(20), name)
