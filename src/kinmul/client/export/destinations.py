"""Where results may be saved, and giving a result's files their names only once all are whole."""

import errno
import gzip
import io
import json
import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, TextIO

import numpy as np

from kinmul import disks
from kinmul.client.export.partials import draft_of, turn
from kinmul.data.cohorts import files
from kinmul.data.threads import in_order
from kinmul.errors import Refused

ZARR_METADATA = "zarr.json"
GZIP_LEVEL = 1
_SYNCS = 16  # files that are synced at once
_MOST_LINKS = 40  # that Linux follows
_RESULT_PARTS = (
    ".grm.bin",
    ".grm.N.bin",
    ".grm.sp",
    ".grm.txt",
    ".grm.txt.gz",
    ".grm.id",
    ".grm.json",
    ".grm.mtx",
    ".grm.mtx.sampleIDs.txt",
    ".pcs",
    ".eigenvec",
    ".eigenval",
    ".loadings",
    ".eigenvec.json",
)


def check_destination(path: Path) -> None:
    """Refuses a path to which a table cannot be saved. Call it before the job, so that no work is wasted."""
    if path.suffix not in (".npy", ".zarr"):
        raise Refused("bad-input", f"{path}: a table is saved as .npy or as .zarr")
    _check_folder(path)
    if path.exists() and not (_is_npy_table(path) if path.suffix == ".npy" else _is_zarr_table(path)):
        raise Refused("bad-input", f"{path} exists and is not a table, so it is not replaced; choose another")


def _is_npy_table(path: Path) -> bool:
    """Whether it is empty, or is what the provenance beside it describes. Any other may hold genotypes."""
    with suppress(Exception):  # the header is Python source, and its parser raises many things
        if path.is_file() and path.stat().st_size:
            inputs = json.loads(sidecar(path).read_text())["provenance"]["inputs"]
            array = np.lib.format.open_memmap(path, mode="r")
            fits = sorted(array.shape) == sorted(side["samples"] for side in inputs)
            return fits and array.dtype in ("<i4", "<f8")  # a table, or a matrix between two cohorts
        return path.is_file()
    return False


def _is_zarr_table(path: Path) -> bool:
    """Whether kinmul wrote it. Any other Zarr folder may hold a study's genotypes, and is never replaced."""
    with suppress(OSError, ValueError, LookupError, TypeError):
        return "computed_by" in json.loads((path / ZARR_METADATA).read_text())["attributes"]["provenance"]
    return False


def check_file(path: Path) -> None:
    """Refuses a path to which a result of one file cannot be saved."""
    _check_folder(path)
    if path.suffix in (".zst", ".bgz", ".bz2", ".xz", ".zip"):
        raise Refused("bad-input", f"{path}: kinmul does not write {path.suffix} files; end the name in .gz")
    if path.exists() and not path.is_file():
        raise Refused(
            "bad-input", f"{path} exists and is not an ordinary file, so it is not replaced; choose another"
        )
    if path.exists() and files.holds_genotypes(path):
        raise Refused(
            "bad-input", f"{path} exists and is a genotype file, so it is not replaced; choose another name"
        )


def check_text(path: Path) -> None:
    """As `check_file`, where the user names the file itself, and so could name a part of another result."""
    check_file(path)
    for each in (path, sidecar(path)):
        of_a_table = each.name.endswith(".npy.json")
        if each.exists() and (of_a_table or each.name.endswith(_RESULT_PARTS)):
            raise Refused("bad-input", f"{each} belongs to another result; choose another name for {path}")


def check_apart(outputs: Iterable[Path | None], inputs: Iterable[object]) -> None:
    """Refuses outputs that are among the command's cohorts and lists, or among each other, by any name."""
    given = [each for side in inputs for each in (side if isinstance(side, list | tuple) else [side])]
    names = [os.fspath(each) for each in given if isinstance(each, str | os.PathLike)]
    cohorts = [path for name in names for path in files.matching(name)]
    found = [
        *map(Path, names),
        *cohorts,
        *(part for c in cohorts if c.is_file() for part in files.parts_of(c)),
    ]
    read, written = {os.path.realpath(path) for path in found if os.path.exists(path)}, set[str]()
    for path in filter(None, outputs):
        real = os.path.realpath(path)
        if any(Path(each).is_relative_to(real) for each in read):
            raise Refused("bad-input", f"{path} is an input of this command; choose another name to write to")
        if real in written:
            raise Refused("bad-input", f"{path} would be written twice; give each output a name of its own")
        written.add(real)


def _check_folder(path: Path) -> None:
    if not (path.parent.is_dir() and os.access(path.parent, os.W_OK)):
        raise Refused("bad-input", f"{path}: {path.parent} is not a folder that you can write to")
    link = path
    for _ in range(_MOST_LINKS):  # /dev/stdout may lead to an ordinary file, but the link would be replaced
        if re.fullmatch(r"/dev/fd|/proc/.+/fd", os.path.realpath(link.parent)):
            raise Refused("bad-input", f"{path} is an open stream, which cannot be replaced; name a file")
        if not link.is_symlink():
            break
        link = link.parent / link.readlink()


def sidecar(path: Path) -> Path:
    """The JSON file that holds the provenance of a .kin0 or .npy file, and the sample IDs of a .npy file."""
    return path.with_name(f"{path.name}.json")


@contextmanager
def together(
    *paths: Path, finish: Callable[[], None] = lambda: None, resumes: bool = False
) -> Iterator[list[Path]]:
    """Yields temporary paths to write one result's files to. On success they are synced and renamed.

    The first is the main file. The old one goes before any other file is replaced, and the new one comes
    last, so whatever interrupts this, a main file never lies beside another result's IDs or provenance.
    Commands that share the last file take turns at that, and `finish` is called when the turn begins.
    With `resumes`, the main file's draft outlasts an interruption, as `draft_of` describes.
    """
    with _naming_a_full_disk(paths[0]), ExitStack() as stack:
        drafts = [stack.enter_context(draft_of(path, resumes=resumes and path is paths[0])) for path in paths]
        yield drafts
        with turn(paths[-1]):
            finish()
            written = [each for draft in drafts for each in (*draft.rglob("*"), draft)]
            list(in_order(disks.sync, written, _SYNCS))
            main, draft = paths[0], drafts[0]
            if (paths[1:] and main.is_file()) or (draft.is_dir() and (main.is_dir() or main.is_symlink())):
                main.rename(draft.with_name("replaced"))
                disks.sync(main.parent)
            for draft, path in reversed(list(zip(drafts, paths, strict=True))):
                draft.replace(path)
                disks.sync(path.parent)


@contextmanager
def _naming_a_full_disk(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise
        raise Refused(
            "no-room",
            f"{path} was not saved, for lack of room in {path.parent.absolute()} ({error.strerror}); the "
            "service still has the result, so make room or choose another folder, and save or fetch it again",
        ) from error


@contextmanager
def whole(path: Path) -> Iterator[Path]:
    """As `together`, for a result of one file or folder."""
    with together(path) as (draft,):
        yield draft


@contextmanager
def whole_text(path: Path) -> Iterator[TextIO]:
    """As `whole`, with `open_text`."""
    with whole(path) as draft, open_text(draft) as file:
        yield file


@contextmanager
def open_text(path: Path) -> Iterator[TextIO]:
    """For writing. The text is compressed if the name ends in .gz."""
    with ExitStack() as stack:
        file: BinaryIO | gzip.GzipFile = stack.enter_context(path.open("wb"))
        if path.suffix == ".gz":  # without a name and a time in it, so that equal results are equal files
            file = stack.enter_context(gzip.GzipFile("", "wb", GZIP_LEVEL, file, mtime=0))
        yield stack.enter_context(io.TextIOWrapper(file, encoding="utf-8", newline="\n"))
