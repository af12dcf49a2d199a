"""The few numbers that a store node's supervisor and its intakes share, in memory.

Each is one aligned word and has one writer, so there is no lock that a frozen or killed process could hold.
"""

import ctypes
import mmap
import os
from typing import Self

MAX_INTAKES = 32
NEVER = 2**63 - 1


class IntakeTally(ctypes.Structure):
    """Written by one intake."""

    _fields_ = (
        ("admitted_bytes", ctypes.c_int64),  # ever
        ("ended_bytes", ctypes.c_int64),
        ("stored_objects", ctypes.c_int64),
        ("awaiting_name_since_ns", ctypes.c_int64),  # when its oldest write that may yet get a name began
    )


class Tally(ctypes.Structure):
    """Written by the supervisor."""

    _fields_ = (
        ("serving", ctypes.c_int64),  # until the node has caught up, only keepers write
        ("full", ctypes.c_int64),
        ("limit_bytes", ctypes.c_int64),  # of all intakes' admitted bytes together
        ("intakes", IntakeTally * MAX_INTAKES),
    )

    @classmethod
    def create(cls) -> int:
        """The descriptor of a new one."""
        descriptor = os.memfd_create("tally")
        idle = IntakeTally(awaiting_name_since_ns=NEVER)
        os.write(descriptor, bytes(cls(full=True, intakes=(idle,) * MAX_INTAKES)))
        return descriptor

    @classmethod
    def open(cls, descriptor: int) -> Self:
        return cls.from_buffer(mmap.mmap(descriptor, 0))
