"""From a submission to the analysis of several steps that it asks for, or to the reason why not."""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.kinds import OF_SEVERAL_STEPS
from kinmul.analyses.steps import pca
from kinmul.analyses.steps.interface import DIGITS
from kinmul.arithmetic.thin.step import MOST_TERMS
from kinmul.errors import Refused
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import models, numbers

_OF_PCA = {"pcs", "train", "max_passes", "approx"}
OF_PRODUCTS = {"minimum", "method", "p", "q", "split_both", "basis", "prime_bits"}


def analysis_for(asked: models.Submission, a: CohortFacts, b: CohortFacts) -> pca.Pca | pca.Projection | None:
    """None if it asks for a single product."""
    foreign = {"pca": OF_PRODUCTS, "projection": OF_PRODUCTS | _OF_PCA}.get(asked.reducer, _OF_PCA)
    refuse_fields(asked, foreign | {"groups"})
    if asked.reducer not in OF_SEVERAL_STEPS:
        return None
    return _pca(asked, a, b) if asked.reducer == "pca" else _projection(asked, b)


def refuse_fields(asked: models.Submission, foreign: set[str]) -> None:
    if given := sorted(asked.model_dump(include=foreign, exclude_defaults=True)):
        raise Refused("bad-input", f'the reducer "{asked.reducer}" does not take {" or ".join(given)}')
    if asked.reducer in OF_SEVERAL_STEPS and asked.scheme == "replicated":
        raise Refused("bad-input", 'a job of several steps has the schemes "polynomial" and "uncoded"')


def training_of(asked: models.Submission, a: CohortFacts) -> NDArray[np.bool_]:
    training = np.full(a.samples, asked.train is None)
    if asked.train is not None:
        rows = numbers.from_text(asked.train, a.samples)
        if len(rows) and not 0 <= rows.min() <= rows.max() < a.samples:
            raise Refused("bad-input", f"train must list samples from 0 to {a.samples - 1:,}")
        training[rows] = True
    return training


def _pca(asked: models.Submission, a: CohortFacts, b: CohortFacts) -> pca.Pca:
    if a.id != b.id:
        raise Refused("bad-input", "principal components are those of one cohort; leave out b")
    if a.samples > MOST_TERMS:
        return pca.Pca()  # which the planner refuses
    training = training_of(asked, a)
    components = asked.pcs or pca.COMPONENTS
    pca.require_components(components, int(training.sum()), a.markers)
    every_pair = a.missing > 0 and not asked.approx
    return pca.Pca.of(components, training, asked.max_passes or pca.PASSES, every_pair=every_pair)


def _projection(asked: models.Submission, b: CohortFacts) -> pca.Projection:
    rows, rest = divmod(b.samples, DIGITS)
    if asked.b is None or rest or not 2 <= rows <= 1 + pca.MOST_COMPONENTS:
        raise Refused(
            "bad-input",
            f"a projection's b must hold the frequencies and the loadings, as {DIGITS} samples for each; "
            "`kinmul project` uploads them so",
        )
    return pca.Projection(components=rows - 1)
