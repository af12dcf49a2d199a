"""The list of reducers."""

from typing import get_args

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.table import TableReducer

AnyReducer = TableReducer | AboveReducer | KinshipReducer | GrmReducer

BY_KIND: dict[str, type[AnyReducer]] = {each.__struct_config__.tag: each for each in get_args(AnyReducer)}
