"""Divides the machine's cores among the kinds of test."""

from __future__ import annotations

import os
from dataclasses import dataclass

from .plan import Kind

LEAST_CORES_FOR_LANES = 12
DEADLINE_CORES = 4
# Tests that share a set of cores even out each other's bursts, as when their JVMs start.
CORES_IN_A_SET = 7
CORES_FOR_A_PROCESS_TEST = float(os.environ.get("CORES_FOR_A_PROCESS_TEST", "1.75"))


@dataclass(frozen=True)
class Lane:
    """Runs one batch at a time: all that are left of its first kind, and then of the next."""

    cores: tuple[int, ...]
    kinds: tuple[Kind, ...]


def lanes_for(cores: tuple[int, ...]) -> list[Lane]:
    if len(cores) < LEAST_CORES_FOR_LANES:
        return [Lane(cores, tuple(Kind))]
    own, shared = cores[:DEADLINE_CORES], cores[DEADLINE_CORES:]
    lanes = [Lane(own, (Kind.DEADLINE, Kind.UNIT, Kind.PROCESS))]
    sets = len(shared) // CORES_IN_A_SET
    for number in range(sets):
        some = shared[number * len(shared) // sets:(number + 1) * len(shared) // sets]
        lanes.append(Lane(some, (Kind.UNIT, Kind.PROCESS)))
        lanes += [Lane(some, (Kind.PROCESS,))] * (int(len(some) / CORES_FOR_A_PROCESS_TEST) - 1)
        lanes.append(Lane(shared, (Kind.STUDY,)))
    return lanes
