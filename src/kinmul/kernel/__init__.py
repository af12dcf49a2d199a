"""Exact products of packed genotypes. Each call uses one core and lets other threads run."""

from kinmul.kernel.chosen import combine, cost, count_codes, name, product, sketch
from kinmul.kernel.operand import Lens, Packed, Rows, Share, Stop, Stopped, residue_type
from kinmul.kernel.trial import WrongAnswer, prove, rate

__all__ = [
    "Lens",
    "Packed",
    "Rows",
    "Share",
    "Stop",
    "Stopped",
    "WrongAnswer",
    "combine",
    "cost",
    "count_codes",
    "name",
    "product",
    "prove",
    "rate",
    "residue_type",
    "sketch",
]
