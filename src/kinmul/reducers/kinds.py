"""The list of reducers."""

from typing import get_args

from kinmul.reducers.above import AboveReducer
from kinmul.reducers.grm import GrmReducer
from kinmul.reducers.kinship import KinshipReducer
from kinmul.reducers.table import TableReducer

AnyReducer = TableReducer | AboveReducer | KinshipReducer | GrmReducer

BY_KIND: dict[str, type[AnyReducer]] = {each.__struct_config__.tag: each for each in get_args(AnyReducer)}
