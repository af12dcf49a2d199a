"""What VCF and BCF have in common: the samples' line of the header, and the meaning of GT, DS and HDS."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.data import species
from kinmul.data.calls import NO_COPY, from_alleles, from_dosages, with_whole_variants, without_unknown_phases
from kinmul.data.labels import UNKNOWN_ALLELE, Marker, is_autosome, is_beyond
from kinmul.data.panel import Flaw, bad_file

COLUMNS = [b"#CHROM", b"POS", b"ID", b"REF", b"ALT", b"QUAL", b"FILTER", b"INFO", b"FORMAT"]
MOST_RECORD_BYTES = 1 << 28  # so that damage cannot make the rest of a file one record in memory


@dataclass
class BadRecord(Exception):
    number: int  # among those that were decoded together
    why: str


def sample_names(path: Path, line: bytes) -> list[str]:
    """Reads the header's last line."""
    names = line.rstrip().split(b"\t")
    if names[:8] != COLUMNS[:8] or names[8:9] not in ([], COLUMNS[8:]):
        wanted = b" ".join(COLUMNS).decode()
        raise bad_file(path, f"its header must end in a line that begins {wanted}, with tabs between them")
    if not (names := names[len(COLUMNS) :]):
        raise bad_file(path, "has no samples")
    if not all(names) or b"\0" in line:
        raise bad_file(path, "has a sample without a name in its #CHROM line")
    try:
        return [name.decode() for name in names]
    except UnicodeDecodeError:
        raise bad_file(path, "has a sample whose name is not UTF-8") from None


class Rules:
    """Turns the fields of one file's records into calls."""

    def __init__(self, path: Path, hard_calls: bool, is_merged: bool) -> None:
        self._path, self.hard_calls, self.is_merged = path, hard_calls, is_merged
        self._diploid: dict[str, bool] = {}

    def used(self, keys: Collection[bytes]) -> list[bytes]:
        """Which of a record's fields matter. Where DS has fractions, GT is only its rounding."""
        wanted = [b"DS"] if b"GT" not in keys else [b"GT"] if self.hard_calls else [b"GT", b"DS", b"HDS"]
        return [key for key in wanted if key in keys]

    def calls(self, marker: Marker, fields: Mapping[bytes, NDArray[Any]]) -> NDArray[np.uint8] | Flaw:
        """Each field has a row for each sample: alleles' numbers in GT, and else numbers or NaN."""
        if not fields:
            return "without_calls"
        if (dosages := fields.get(b"DS")) is not None:
            if not np.isnan(dosages[:, 1:]).all():
                raise ValueError("has more than one DS for a sample; write a point for a decimal comma")
            codes, fractional = from_dosages(dosages[None, :, 0])
            if fractional[0]:
                return "fractional"
            if b"GT" not in fields:
                return np.asarray(codes[0]) if self.is_diploid(marker.chromosome) else "unscaled"
        alleles = fields[b"GT"]
        if b"HDS" in fields:
            halves = without_unknown_phases(fields[b"HDS"], alleles)
            if ((halves > 0) & (halves != 1)).any():
                return "fractional"
        if alleles.max() > (marker.counted != UNKNOWN_ALLELE) or alleles.min() < NO_COPY:
            raise ValueError("has a call of an allele that it does not list")
        codes, polyploid = from_alleles((with_whole_variants(alleles) if self.is_merged else alleles)[None])
        return "polyploid" if polyploid[0] else np.asarray(codes[0])

    def is_diploid(self, chromosome: str) -> bool:
        if chromosome not in self._diploid:
            # PLINK numbers a species' X, Y and MT after its autosomes.
            self._diploid[chromosome] = not is_beyond(
                chromosome, species.declared_autosomes(self._path)
            ) and (
                is_autosome(chromosome)
                or (
                    is_beyond(chromosome, 22) and not is_beyond(chromosome, species.last_autosome(self._path))
                )
            )
        return self._diploid[chromosome]
