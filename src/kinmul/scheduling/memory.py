"""How a worker's memory is shared out. The worker keeps to it, and the planner makes tasks that fit it."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Budget:
    total: int
    slots: int

    @property
    def recent_inputs(self) -> int:
        return self.total * 25 // 100

    @property
    def one_product(self) -> int:
        """Its packed inputs and its sums."""
        return self.total * 35 // 100 // self.slots

    @property
    def replies(self) -> int:
        return self.total * 10 // 100

    @property
    def chores(self) -> int:
        """How many run at once. One more than the cores, since a chore may be waiting for a peer."""
        return self.slots + 1

    @property
    def one_chore(self) -> int:
        return self.total * 25 // 100 // self.chores

    @property
    def sketches(self) -> int:
        return self.total * 5 // 100
