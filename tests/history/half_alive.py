"""The storm's other half, played by tests/blackbox: partitions, full and hung disks, and SIGTERM."""

import re

import pytest

from tests.history.episodes import played


def hold_to_the_promises(config: pytest.Config, roles: set[str], lasting: list[str], *flags: str) -> None:
    """Each of the `lasting` faults stays until new jobs of every kind have ended."""
    first, *others = (f"one_node_away/{each}" for each in lasting)
    with played(config, [first, "half_alive", *others], *flags) as lines:
        assert {f"{line['role']}/{line['how']}" for line in lines if line["op"] == "fault"} >= {*lasting}
        struck = {(line["role"], re.sub(":.*", ":", line["how"])) for line in lines if line["op"] == "fault"}
        assert struck >= {(role, how) for role in roles for how in ("cut", "cut:", "stop", "full", "hang")}
