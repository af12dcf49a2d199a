"""Exact products of packed genotypes. Each call uses one core and lets other threads run."""

from kinmul.arithmetic.kernel.chosen import (
    combine,
    count_codes,
    invert,
    name,
    product,
    recombine,
    reduce,
    sum_terms,
    weighted_product,
)
from kinmul.arithmetic.kernel.operand import (
    Entries,
    GenotypeCoding,
    Packed,
    Residues,
    Rows,
    Share,
    Singular,
    Stop,
    Stopped,
    Terms,
    residue_type,
)
from kinmul.arithmetic.kernel.trial import WrongAnswer, prove, rate

__all__ = [
    "Entries",
    "GenotypeCoding",
    "Packed",
    "Residues",
    "Rows",
    "Share",
    "Singular",
    "Stop",
    "Stopped",
    "Terms",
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
    "sum_terms",
    "weighted_product",
]
