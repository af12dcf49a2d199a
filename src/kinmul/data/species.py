"""Which chromosomes are autosomes is known only for people, so other species' are not chosen from."""

import contextlib
import gzip
import re
import zlib
from collections.abc import Collection
from pathlib import Path
from typing import IO

import zstandard

from kinmul.data.labels import is_not_human, numbered_past_22
from kinmul.data.panel import bad_file

_BLOCK_BYTES = 1 << 20
_HEAD_BLOCKS = 64  # the declaration follows the contigs, of which a draft genome has very many
_DECLARATION = re.compile(rb"^##chrSet=<[^>\n]*(autosomePairCt|haploidAutosomeCt)=(\d{1,9})", re.MULTILINE)
_CONTIG = re.compile(rb"^##contig=<ID=(\w+)[,>]", re.MULTILINE)
_REMEDY = (
    "kinmul knows the autosomes only of people. Choose them first (`plink2 --autosome`), leave out "
    "--autosomes, and give kinship and grm --all-chromosomes"
)


def refuse_other_chromosomes(path: Path | str, chromosomes: Collection[str]) -> None:
    if strange := sorted(filter(is_not_human, chromosomes)):
        raise bad_file(path, f"has a chromosome {strange[0]}, and {_REMEDY}")
    if numbered_past_22(chromosomes):
        raise bad_file(
            path,
            "brings the cohort both a chromosome 23 and X. If both are X, give them one name "
            f"(`plink2 --output-chr MT`). If not, {_REMEDY}",
        )


def declared_autosomes(path: Path) -> int | None:
    """plink2 writes the species into a .pvar, VCF or BCF file. None is people, or no declaration."""
    headed = map(path.with_suffix, (".pvar", ".pvar.zst")) if path.suffix == ".pgen" else [path]
    for file in filter(Path.is_file, headed):
        if (found := _DECLARATION.search(_head(file))) and int(found[2]) != 22:
            return int(found[2])
    return None


def refuse_other_declaration(name: Path | str, autosomes: int | None) -> None:
    if autosomes is not None:
        raise bad_file(name, f"says that there are {autosomes} autosomes, and {_REMEDY}")


def last_autosome(path: Path) -> int:
    """What the header of a VCF or BCF file shows about 23, 24 and 26: those up to this are autosomes."""
    if declared := declared_autosomes(path):
        return declared
    contigs = [name.decode() for name in _CONTIG.findall(_head(path))]
    if any(map(is_not_human, contigs)):
        return 26
    if numbered_past_22(contigs):
        raise ValueError(
            "has DS without GT, and the header lists both 23 and X, so nothing shows whether it is on an "
            "autosome; give its GT too, or a header line such as ##chrSet=<autosomePairCt=26>"
        )
    return 22


def _head(path: Path) -> bytes:
    with contextlib.suppress(OSError, EOFError, zlib.error, zstandard.ZstdError), path.open("rb") as file:
        stream: IO[bytes] | gzip.GzipFile = file
        if path.suffix == ".zst":
            stream = zstandard.ZstdDecompressor().stream_reader(file, read_across_frames=True)
        elif file.peek(2).startswith(b"\x1f\x8b"):
            stream = gzip.GzipFile(fileobj=file)
        blocks = [stream.read(_BLOCK_BYTES)]
        while b"\n##" in blocks[-1] and b"\n#CHROM" not in blocks[-1] and len(blocks) < _HEAD_BLOCKS:
            blocks.append(stream.read(_BLOCK_BYTES))
        return b"".join(blocks)
    return b""  # the file's reader says what is wrong with it
