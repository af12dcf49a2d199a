"""Adding a node to a replicated ledger, while the others get the longer list of nodes one at a time.

A primary that lists three nodes confirms a commit on two of them. An election among four can miss both, but
only if it counts the newcomer's vote. Three rules keep that from happening, in whatever order the operator
restarts the nodes:

1. The newcomer has no vote until it has held data.
2. It gets data only from a primary that lists it, and only once most of the other nodes list it too.
3. A node with the shorter list is never elected with the vote of a node that has the longer one. So after
   the second step no such node becomes primary again. `promotion.choose` holds this rule.

No node can know whether the ledger is growing, so the last of four or more always counts as the newcomer.
"""

from collections.abc import Mapping, Sequence


def is_newcomer(name: str, nodes: Sequence[str]) -> bool:
    return len(nodes) > 3 and name == nodes[-1]


def empty_voters(disks: Mapping[str, str], nodes: Sequence[str]) -> list[str]:
    """Returns the live nodes that vote although they hold no data. `disks` is from `leases.disks`."""
    return [
        name
        for name, disk in disks.items()
        if name in nodes and disk != "data" and not (disk == "new" and is_newcomer(name, nodes))
    ]


def awaited(listed: Mapping[str, int], primary: str) -> list[str]:
    """Returns the nodes that the newcomer waits for before it copies the primary's data.

    `listed` has the length of each other node's list, and 0 for a node that does not answer.
    """
    behind = [name for name, nodes in listed.items() if nodes <= len(listed)]
    only_a_few_are_silent = not any(listed[name] for name in behind) and 2 * len(behind) < len(listed)
    return [] if only_a_few_are_silent and primary not in behind else behind
