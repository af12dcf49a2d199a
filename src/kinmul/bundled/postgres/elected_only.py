"""Runs Patroni so that only a standby may take a free lock, and so nobody leads without an election.

A primary that was frozen would take it, although a successor may have confirmed commits meanwhile. Patroni
has no setting or hook against that, so two of its methods are replaced. Such a primary then stands by.
"""

import sys
from typing import Any

import patroni.postgresql  # noqa: F401 (Patroni's modules import each other, and this must be first)
from patroni.__main__ import main
from patroni.dcs.etcd3 import PatroniEtcd3Client
from patroni.ha import Ha

_is_healthiest_node, _transaction = Ha.is_healthiest_node, PatroniEtcd3Client.txn


def _may_take_the_lock(node: Ha) -> bool:
    return bool(_is_healthiest_node(node) and not node.state_handler.is_primary())


def _without_fallback(
    etcd: PatroniEtcd3Client, test: Any, change: Any, _fallback: Any = None, **more: Any
) -> Any:
    """Runs a transaction of etcd. Patroni's only fallback makes the lock anew if it has expired."""
    return _transaction(etcd, test, change, **more)


def replace_methods() -> None:
    Ha.is_healthiest_node, PatroniEtcd3Client.txn = _may_take_the_lock, _without_fallback


if __name__ == "__main__":
    replace_methods()
    del sys.argv[0]  # which leaves "patroni" and its arguments
    main()
