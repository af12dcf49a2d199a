"""What a reducer is: the exact products that a job needs, and what the workers store of each tile.

To add one, write a subclass in a file of its own and list it in `Kind` and in `kinds.py`. Everything else is
done for it: the products are coded and checked, two machines reduce each tile and must agree bit for bit, and
the result is synced, hashed, archived and repaired like any tile. The check takes nobody's word for which
products a tile must hold, so `check/codings.py` states them a second time.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import ClassVar, Literal, Self, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import storage
from kinmul.analyses.centring import Centring
from kinmul.analyses.sampling import Criterion
from kinmul.analyses.terms import Rounding
from kinmul.arithmetic.kernel.operand import Entries, GenotypeCoding
from kinmul.errors import Refused

Kind = Literal[
    "table", "above", "kinship", "grm", "pca", "projection",
    "ancestry", "regression", "pc-relate", "pc-relate-grm",
]  # fmt: skip

# How much a sparse answer will hold is not known in advance. This is room for about a hundred relatives each.
SPARSE_BYTES_PER_SAMPLE = 1000
OLDEST_PROTOCOL = 20  # of the nodes that this version works with. See `PROTOCOL` in `protocol/tasks.py`


@dataclass(frozen=True)
class ExactTile:
    """One tile of each of a job's products, with what is known of its samples."""

    products: Sequence[Entries]  # in the order of `Reducer.codings`, padded with zeros at the edge
    rows: range  # its samples of A, without the padding
    columns: range  # and of B
    markers: int
    # For A and for B, if the reducer `needs_counts`: how often each sample has each of the four codes.
    counts: Sequence[NDArray[np.int64]] = ()
    rounding: Rounding | None = None  # if the reducer `has_terms`, whose limbs are then the first products
    # If the reducer `centres`: how, and the totals of these samples of A and of B.
    centring: Centring | None = None
    totals: Sequence[NDArray[np.int64]] = ()
    # If the reducer `screens`, in place of all products but the first: a line for each pair that may reach
    # the minimum, in order. It has the pair's row and column in this tile, and then its counts.
    recounted: NDArray[np.integer] | None = None
    # If the reducer has a `least_entry`, perhaps in place of the product: the row and column in this tile and
    # the value of each entry that reaches it, in any order.
    large: NDArray[np.int32] | None = None
    scores: NDArray[np.float32] | None = None  # on PC-Relate's diagonal: its samples' part of the model

    @property
    def unpadded(self) -> list[Entries]:
        return [product[: len(self.rows), : len(self.columns)] for product in self.products]


class Reducer(msgspec.Struct, frozen=True, tag_field="kind"):
    """Its fields are stored with the plan, and a stored answer is reused only if they are all equal."""

    minimum: float | None = None  # only values of at least this are kept
    within: bool = False  # the pairs of one cohort: each once, with row < column

    # True if `reduce` returns the only product unchanged, so that Freivalds' test covers all that is stored.
    stores_product: ClassVar[bool] = False
    needs_counts: ClassVar[bool] = False
    is_pairwise: ClassVar[bool] = False  # no other sample changes a pair's value, so tiles outlast a batch
    has_terms: ClassVar[bool] = False  # it weights each marker; see `terms.py`
    needs_autosomes: ClassVar[bool] = False  # markers on X, Y or MT would bias it
    quantity: ClassVar[str]  # what it computes, as the plural subject of a methods section

    @classmethod
    def asked(cls, minimum: float | None, *, one_cohort: bool) -> Self:
        """The reducer for a submission. Raises `Refused` if the submission makes no sense for it."""
        return cls(minimum)

    def with_method(self, method: str) -> Self:
        """The same reducer, if it has several methods and a submission has named one."""
        raise Refused("bad-input", f'the reducer "{self.kind}" has no methods; leave out method')

    @property
    def newcomers(self) -> tuple[int, int]:
        """It keeps only the pairs from this row on, and those from this column on."""
        return 0, 0

    def as_planned(self, *, has_missing: bool) -> Self:
        """The reducer as a new plan holds it. A stored answer whose reducer this changes is not reused."""
        return self

    @property
    def protocol(self) -> int:
        """The least protocol that a node must speak to give the same bits."""
        return OLDEST_PROTOCOL

    @property
    def kind(self) -> Kind:
        return cast(Kind, self.__struct_config__.tag)

    @property
    def matrices(self) -> int:
        """How many a tile holds."""
        return 1

    @property
    def least_entry(self) -> int:
        """If positive: smaller entries of its only product do not matter, so tiles need not be expanded."""
        return 0

    def codings(self, *, has_missing: bool) -> Sequence[tuple[GenotypeCoding, GenotypeCoding]]:
        """The genotype codings of A and of B in each product that `reduce` takes."""
        raise NotImplementedError

    def screens(self, markers: int, missing_share: float) -> bool:
        """Whether a new plan should code only the first of those products. See `screen.py`."""
        return False

    def criterion(self) -> Criterion | None:
        """What every kept pair meets, if a part of the markers may rule out the others. See `sampling.py`."""
        return None

    def least_share(self, markers: int) -> float:
        """The least share of the markers that a sampled screen can hope to need, whatever the genotypes."""
        return 0

    def recount_price(self, markers: int, missing_share: float) -> float:
        """What the maker and the checker each spend on a tile beyond its products, in plain products."""
        return 0

    def centres(self, *, has_missing: bool) -> bool:
        """Whether it can do without its terms, by centring the plain table. See `centring.py`."""
        return False

    def reduce(self, tile: ExactTile) -> NDArray[np.generic]:
        """What is stored: an array of the products' shape, or records whose fields have 4 or 8 bytes.

        Every CPU must give the same bits. So use integers, and on floats only +, −, ×, ÷ and comparisons,
        which IEEE 754 rounds correctly. Float sums, matrix products, exp and log differ between CPUs, and
        so does the sign of a NaN.
        """
        raise NotImplementedError

    def laid_out(self, tile: ExactTile) -> NDArray[np.generic]:
        """What the tile's stored bytes expand to."""
        return storage.lay_out(self.reduce(tile))

    def is_symmetric(self, *, same_genotypes: bool) -> bool:
        """Whether the tiles below the diagonal can be left out."""
        return same_genotypes

    def expected_bytes(self, rows: int, columns: int) -> int:
        """The answer's size before compression, from which a job's room in the store follows."""
        old_rows, old_columns = map(min, self.newcomers, (rows, columns))  # whose pairs are not stored
        dense = 4 * (rows * columns - old_rows * old_columns)
        return dense if self.minimum is None else min(dense, SPARSE_BYTES_PER_SAMPLE * (rows + columns))

    def describe_missing_calls(self) -> str:
        """A sentence for a methods section, which is used if a cohort has missing calls."""
        return "Each pair was compared over the markers called in both samples."

    def describe_reduction(self) -> str:
        """A sentence for a methods section, on how the answer follows from the checked products."""
        raise NotImplementedError
