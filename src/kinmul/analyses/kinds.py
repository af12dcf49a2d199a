"""The list of reducers."""

from typing import get_args

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.steps.pca import Pca, Projection
from kinmul.analyses.table import TableReducer

OfOneProduct = TableReducer | AboveReducer | KinshipReducer | GrmReducer
AnyReducer = OfOneProduct | Pca | Projection

OF_SEVERAL_STEPS = ("pca", "projection")
BY_KIND: dict[str, type[AnyReducer]] = {each.__struct_config__.tag: each for each in get_args(OfOneProduct)}
