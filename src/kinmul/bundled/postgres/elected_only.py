"""Runs Patroni so that only a standby may take a free lock, and so nobody leads without an election.

A primary that was frozen would take it, although a successor may have confirmed commits meanwhile. Patroni
has no setting or hook against that, so one of its methods is replaced. Such a primary then stands by.
"""

import sys

import patroni.postgresql  # noqa: F401 (Patroni's modules import each other, and this must be first)
from patroni.__main__ import main
from patroni.ha import Ha

_is_healthiest_node = Ha.is_healthiest_node


def _may_take_the_lock(node: Ha) -> bool:
    return bool(_is_healthiest_node(node) and not node.state_handler.is_primary())


if __name__ == "__main__":
    Ha.is_healthiest_node = _may_take_the_lock
    del sys.argv[0]  # which leaves "patroni" and its arguments
    main()
