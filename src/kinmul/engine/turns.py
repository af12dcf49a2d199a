"""Lets only a few of the pool's nodes at a time restart their workers in order to join a head."""

import time

TURN_S = 60.0  # after which a node that has not given its turn back is no longer waited for
SHARE = 8  # one node may move for so many that have joined, and always one


class Turns:
    def __init__(self) -> None:
        self._until: dict[str, float] = {}  # by node

    def take(self, node: str, joined: int) -> bool:
        now = time.monotonic()
        self._until = {name: until for name, until in self._until.items() if until > now}
        if len(self._until) < max(1, joined // SHARE):
            self._until[node] = now + TURN_S
        return node in self._until

    def give_back(self, node: str) -> None:
        self._until.pop(node, None)
