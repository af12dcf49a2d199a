"""Builds the API reference from the docstrings, into the folder that is given. `make docs` runs it."""

import sys
from pathlib import Path

import pdoc

import kinmul

# The package imports its public names only when they are asked for, and pdoc does not ask.
vars(kinmul).update({name: getattr(kinmul, name) for name in kinmul.__all__})

pdoc.render.configure(docformat="google", show_source=False, footer_text=f"kinmul {kinmul.__version__}")
pdoc.pdoc(
    "kinmul", "kinmul.client.tiles.stored", "kinmul.protocol.models", output_directory=Path(sys.argv[1])
)
