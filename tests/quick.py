"""A pytest plugin for `make quick`: with --quick, a test is skipped at the moment when it would start a node.

No list says which tests need a cluster, so a new test falls on the right side by itself.
"""

import re
import sys

import pytest

REASON = "it needs a cluster; `make test` runs it"
_STARTS_A_NODE = re.compile(
    r"\bkinmul (up|node) (?!--help)|\bray start |\.sbatch |\bdemo\.py|^monmaptool |\.cut_off |\.on_machines "
    r"|^minio |\.firewalled |\.half_alive$"
)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help="Skip the tests that start a node.")


def pytest_configure(config: pytest.Config) -> None:
    if config.option.quick:
        sys.addaudithook(_skip_at_a_node)


def _skip_at_a_node(event: str, arguments: tuple) -> None:
    if event == "subprocess.Popen" and _STARTS_A_NODE.search(" ".join(map(str, arguments[1]))):
        pytest.skip(REASON)
