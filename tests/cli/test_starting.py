"""A command imports before its first request only what it needs by then."""

import subprocess
import sys

LISTING = """
import sys
from kinmul.cli import main
main._tune_for_one_command()
main._application(["multiply", "kinship", "grm"])
print(*sys.modules)
"""


def test_slow_packages_are_left_for_later():
    imported = set(subprocess.check_output([sys.executable, "-c", LISTING], text=True).split())
    assert "kinmul.client.job" in imported
    assert not imported & {"numcodecs", "rich", "zarr", "pandas", "aiohttp", "asyncio", "numpy.ma"}
