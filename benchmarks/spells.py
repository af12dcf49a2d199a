"""Which machine is impaired when, as a pure function of a seed, so that machines agree without talking."""

import math
import random
from dataclasses import dataclass, replace
from typing import Literal, get_args

Impairment = Literal["paused", "slowed", "rebooting"]

SHARE = 0.05
_MEDIAN_S, _SIGMA, _SHORTEST_S, _LONGEST_S = 20.0, 1.1, 1.0, 300.0
_LEAST_SLOWDOWN, _MOST_SLOWDOWN = 2.0, 30.0


@dataclass(frozen=True)
class Spell:
    machine: int
    impairment: Impairment
    start: float  # Unix time
    end: float
    slowdown: float = 1.0


def victims(machines: int, share: float) -> int:
    """Rounded up, so that a small pool is never let off."""
    return min(machines - 1, math.ceil(round(machines * share, 9)))


def changing(machines: int, share: float, seed: int, start: float, end: float) -> list[Spell]:
    """At every moment `share` of the machines are impaired; when a spell ends, another machine's begins.

    The spells depend only on the time since `start`, so two windows with one seed bring the same faults.
    """
    draw = random.Random(seed)
    places = [(0.0, -1)] * victims(machines, share)  # when each falls free, and who holds it until then
    spells = []
    while places and start + min(places)[0] < end:
        since = min(places)[0]
        held = {machine for _, machine in places}
        machine = draw.choice([other for other in range(machines) if other not in held])
        until = since + min(_LONGEST_S, max(_SHORTEST_S, draw.lognormvariate(math.log(_MEDIAN_S), _SIGMA)))
        impairment = draw.choice(get_args(Impairment))
        slowdown = _LEAST_SLOWDOWN * (_MOST_SLOWDOWN / _LEAST_SLOWDOWN) ** draw.random()
        spell = Spell(machine, impairment, start + since, min(end, start + until))
        spells.append(replace(spell, slowdown=slowdown) if impairment == "slowed" else spell)
        places[places.index(min(places))] = (until, machine)
    return spells


def frozen(spells: list[Spell], rack: range, start: float, end: float) -> list[Spell]:
    """`spells`, with the machines of `rack` paused from `start` to `end` whatever else ailed them."""
    merged = [Spell(machine, "paused", start, end) for machine in rack]
    for spell in spells:
        if spell.machine in rack:
            parts = replace(spell, end=min(spell.end, start)), replace(spell, start=max(spell.start, end))
            merged += [part for part in parts if part.start < part.end]
        else:
            merged.append(spell)
    return sorted(merged, key=lambda spell: spell.start)
