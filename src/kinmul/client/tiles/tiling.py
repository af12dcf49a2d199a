"""Which stored tile holds which block of a result."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import product

from kinmul.protocol import models

Bands = tuple[int, int]  # of rows and of columns, as the reader sees the table


class Tiling:
    """It needs only the outline, which is known while the job still runs."""

    def __init__(self, outline: models.Outline) -> None:
        self.outline = outline

    @property
    def shape(self) -> tuple[int, int]:
        """The numbers of samples in the first cohort and in the second."""
        rows, columns = self.outline.shape
        return (columns, rows) if self.outline.transposed else (rows, columns)

    @property
    def _cut(self) -> tuple[object, ...]:
        """All that decides which entries a tile's bytes stand for."""
        outline = self.outline
        return outline.shape, outline.chunk_shape, outline.grid, outline.symmetric, outline.transposed

    @property
    def tile_shape(self) -> tuple[int, int]:
        """The rows and columns of one tile, which is the least that a read fetches."""
        height, width = self.outline.chunk_shape
        return (width, height) if self.outline.transposed else (height, width)

    chunk_shape = tile_shape  # Zarr's word for it

    @property
    def bands(self) -> list[Bands]:
        """The row band and column band of every tile."""
        down, across = (-(-size // step) for size, step in zip(self.shape, self.tile_shape, strict=True))
        return list(product(range(down), range(across)))

    def locate(self, bands: Bands) -> tuple[int, bool]:
        """The number of the stored tile that holds these bands, and whether it holds them transposed."""
        row, column = bands[::-1] if self.outline.transposed else bands
        mirrored = self.outline.symmetric and row > column
        if mirrored:
            row, column = column, row
        return row * self.outline.grid[1] + column, mirrored != self.outline.transposed

    def places(self, wanted: Iterable[Bands]) -> dict[int, list[Bands]]:
        """Groups `wanted` by stored tile, so that a tile on both sides of the diagonal is fetched once."""
        places = defaultdict(list)
        for bands in wanted:
            places[self.locate(bands)[0]].append(bands)
        return places
