"""Exact products of packed genotypes. Each call uses one core and lets other threads run."""

from kinmul.kernel.chosen import combine, count_codes, invert, name, product, recombine, reduce, sketch
from kinmul.kernel.operand import Lens, Packed, Rows, Share, Singular, Stop, Stopped, residue_type
from kinmul.kernel.trial import WrongAnswer, prove, rate

__all__ = [
    "Lens",
    "Packed",
    "Rows",
    "Share",
    "Singular",
    "Stop",
    "Stopped",
    "WrongAnswer",
    "combine",
    "count_codes",
    "invert",
    "name",
    "product",
    "prove",
    "rate",
    "recombine",
    "reduce",
    "residue_type",
    "sketch",
]
