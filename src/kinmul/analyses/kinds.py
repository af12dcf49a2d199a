"""The list of reducers."""

from typing import get_args

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.pc_relate import PcRelate, PcRelateMatrix
from kinmul.analyses.steps.ancestry import Ancestry, Regression
from kinmul.analyses.steps.pca import Pca, Projection
from kinmul.analyses.table import TableReducer

OfOneProduct = TableReducer | AboveReducer | KinshipReducer | GrmReducer | PcRelate | PcRelateMatrix
AnyReducer = OfOneProduct | Pca | Projection | Ancestry | Regression

OF_SEVERAL_STEPS = ("pca", "projection", "ancestry", "regression")
WITH_NUMBERS = ("projection", "regression", "pc-relate", "pc-relate-grm")  # as their second cohort
OF_RELATIONSHIPS = ("grm", "pc-relate-grm")
BY_KIND: dict[str, type[AnyReducer]] = {each.__struct_config__.tag: each for each in get_args(OfOneProduct)}
