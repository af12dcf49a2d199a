"""Exact products of packed genotypes. Each call uses one core and lets other threads run."""

from kinmul.kernel.operand import Lens, Packed, Rows, Share, Stop, Stopped, residue_type
from kinmul.kernel.portable import combine, count_codes, product, sketch

__all__ = [
    "Lens",
    "Packed",
    "Rows",
    "Share",
    "Stop",
    "Stopped",
    "combine",
    "count_codes",
    "product",
    "residue_type",
    "sketch",
]
