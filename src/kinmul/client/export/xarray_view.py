"""Lets `xarray.open_zarr(path, zarr_format=2)` open a saved .zarr table with its IDs.

A saved table is a Zarr v3 array, and xarray opens only groups. The two versions of Zarr keep their metadata
under different names, so the same folder can also be a v2 group. Its array `c` is the folder that already
holds the table's chunks, and its arrays `row` and `column` hold the IDs. Family IDs, if there are any, are
in `row_fid` and `column_fid`.
"""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numcodecs import VLenUTF8

_PLAIN = {"zarr_format": 2, "order": "C", "filters": None, "compressor": None, "fill_value": None}


def add(folder: Path, array: Mapping[str, Any]) -> None:
    """`array` is the table's zarr.json."""
    attributes, axes = array["attributes"], array["dimension_names"]
    coordinates = {
        name: (axis, ids)
        for axis in axes
        for name, ids in (
            (axis, attributes[f"{axis}_samples"]),
            (f"{axis}_fid", attributes[f"{axis}_families"]),
        )
        if ids
    }
    families = " ".join(name for name in coordinates if name not in axes)
    documents: dict[str, object] = {
        ".zgroup": {"zarr_format": 2},
        ".zattrs": {"provenance": json.dumps(attributes["provenance"])},
        "c/.zattrs": {"_ARRAY_DIMENSIONS": axes} | ({"coordinates": families} if families else {}),
        "c/.zarray": _PLAIN
        | {
            "shape": array["shape"],
            "chunks": array["chunk_grid"]["configuration"]["chunk_shape"],
            "dtype": "<i4",
            "compressor": {"id": "blosc"},
            "fill_value": array["fill_value"],
            "dimension_separator": "/",
        },
    }
    for name, (axis, ids) in coordinates.items():
        texts = {"shape": [len(ids)], "chunks": [len(ids)], "dtype": "|O", "filters": [{"id": "vlen-utf8"}]}
        documents |= {f"{name}/.zarray": _PLAIN | texts, f"{name}/.zattrs": {"_ARRAY_DIMENSIONS": [axis]}}
        (folder / name).mkdir()
        (folder / name / "0").write_bytes(VLenUTF8().encode(np.array(ids, object)))
    documents[".zmetadata"] = {"zarr_consolidated_format": 1, "metadata": dict(documents)}
    for name, document in documents.items():
        (folder / name).write_text(json.dumps(document))
