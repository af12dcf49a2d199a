"""PC-Relate's regression for a cohort that lacks many calls.

If a missing call stands for its marker's mean, a slope shrinks by the share of the component's squares that
the uncalled samples have. The square of that share, times what ancestry adds to a kinship, stays in it.

So here a missing call stands for what the first `PREDICTORS` components predict for it, by a fit among the
training samples that have a call. A ridge keeps that fit from explaining a few samples' own genotypes.

A design has a row of ones and then the components, all 0 outside the training set. Its rows are orthogonal,
and have a mean square of 1 among the training samples. All sums have a fixed order.
"""

import math

import numpy as np

from kinmul.analyses.steps import standardised
from kinmul.analyses.steps.interface import Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Step

# Of a component's squares, as a root mean square over the markers. Up to this, means leave under 0.2% of
# ancestry's effect, and are used, so that the kinships equal those of other programs.
MOST_UNCALLED = 0.0447
PREDICTORS = 16  # the work grows with their square
# The ridge weighs as much as so many of the samples that carry a component. With c such samples called, a
# share s = RIDGE / (c + RIDGE) of their ancestry stays. If that is worth a kinship of a, two strangers among
# them get a·s² − (1 − s²) / 2c. That is negative for any c up to a = 0.3, as between continents.
RIDGE = 4


def is_needed(design: Vectors, markers: int, width: int) -> Steps[bool]:
    """Whether some component has more than `MOST_UNCALLED`. A step has at most `width` columns."""
    for top in range(1, len(design), width):
        squares = np.square(design[top : top + width], dtype=float)
        _, called = yield from sums(squares, slice(markers))
        for among_called, column in zip(called, squares, strict=True):
            shares = 1 - among_called / dense.total(column)
            if math.sqrt(dense.total(shares * shares) / markers) > MOST_UNCALLED:
                return True
    return False


def fit(design: Vectors, width: int, coefficients: Vectors) -> Steps[None]:
    """Fills in (terms, markers) coefficients. Their bits do not depend on `width` or on the spans."""
    terms, markers = coefficients.shape
    for span in spans(terms - 1, markers):
        yield from _fit_span(design, width, span, coefficients[:, span])


def spans(components: int, markers: int) -> list[slice]:
    step = _span(components, markers)
    return [slice(first, first + step) for first in range(0, markers, step)]


def working_bytes(components: int, markers: int) -> int:
    return 8 * _numbers_each(components) * _span(components, markers)


def _numbers_each(components: int) -> int:
    """That a marker needs: a triangle of sums, a right side, and temporaries."""
    size = 1 + min(components, PREDICTORS)
    return size * (size + 3) // 2 + 3


def _span(components: int, markers: int) -> int:
    """The markers that are fitted at once, in 64 MiB and 64 bytes for each marker of the cohort."""
    return min(markers, ((1 << 23) + 8 * markers) // _numbers_each(components))


def ridges_of(design: Vectors, carriers: int) -> list[Matrix]:
    """For each component, what so many of the samples that carry it weigh."""
    count = float(dense.total(design[0].astype(float)))
    return [carriers * dense.total(np.square(np.square(row, dtype=float))) / count for row in design[1:]]


def eliminated(
    design: Vectors, ridges: list[Matrix], width: int, span: slice
) -> Steps[tuple[list[list[Matrix]], list[Matrix]]]:
    """Each marker's equations among its called samples: a triangle that `solve` takes, and a right side."""
    triangle, right = [], []
    for term in range(len(design)):
        copies, products = yield from _equation(design[term], design[: term + 1], width, span)
        right.append(copies)
        triangle.append(products)
        products[term] = products[term] + ridges[term - 1] if term else np.maximum(products[0], 1)
    for pivot in range(len(design)):  # Gaussian elimination, of a symmetric and positive definite system
        for row in range(pivot + 1, len(design)):
            factor = triangle[row][pivot] / triangle[pivot][pivot]
            for column in range(pivot + 1, row + 1):
                triangle[row][column] -= factor * triangle[column][pivot]
    return triangle, right


def _fit_span(design: Vectors, width: int, span: slice, coefficients: Vectors) -> Steps[None]:
    count, size = float(dense.total(design[0].astype(float))), min(len(design), 1 + PREDICTORS)
    ridges = ridges_of(design[:size], RIDGE)
    triangle, predictors = yield from eliminated(design[:size], ridges, width, span)
    solve(triangle, predictors)
    # Least squares over the calls and the predictions. For a predictor, that comes down to a factor.
    for term, (predictor, ridge) in enumerate(zip(predictors, [0.0, *map(float, ridges)], strict=True)):
        coefficients[term] = predictor * (1 + ridge / count) + 0.0
    for term in range(size, len(design)):
        copies, products = yield from _equation(design[term], design[:size], width, span)
        for product, predictor in zip(products, predictors, strict=True):
            copies -= product * predictor
        coefficients[term] = copies / count + 0.0


def _equation(row: Vectors, others: Vectors, width: int, span: slice) -> Steps[tuple[Matrix, list[Matrix]]]:
    """Over each marker's called samples: Σ row·genotype, and Σ row·other. The first other is the ones."""
    products: list[Matrix] = []
    for top in range(0, len(others), width):
        weighted, called = yield from sums(others[top : top + width] * row.astype(float), span)
        products.extend(called)
        if not top:
            copies = weighted[0].copy()
    return copies, products


def sums(columns: Matrix, span: slice) -> Steps[Matrix]:
    """(2, columns, markers): Σ column·genotype and Σ column over the called samples, rounded to 46 bits."""
    limbs = [standardised.twice_rounded(column.copy(), 1) for column in columns]
    found: Matrix = np.zeros(())
    for limb in zip(*limbs, strict=True):
        scales, rounded = zip(*limb, strict=True)
        thin = np.array(rounded, np.int32)
        plain = (yield Step("samples", standardised.planes_of(has_missing=True), thin[None]))[:, :, span]
        exact = np.stack([plain[0], thin.sum(axis=1, dtype=np.int64)[:, None] - plain[1]])
        found = found + exact / np.array(scales)[:, None]
    return found


def solve(triangle: list[list[Matrix]], right: list[Matrix]) -> None:
    """Turns a right side into each marker's solution. The triangle is from `eliminated`."""
    for pivot in range(len(right)):
        for row in range(pivot + 1, len(right)):
            right[row] -= triangle[row][pivot] / triangle[pivot][pivot] * right[pivot]
    for pivot in reversed(range(len(right))):
        for row in range(pivot + 1, len(right)):
            right[pivot] -= triangle[row][pivot] * right[row]
        right[pivot] /= triangle[pivot][pivot]
