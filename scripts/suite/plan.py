"""Divides the tests into batches, each of which is one JVM."""

from __future__ import annotations

import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

LONGEST_BATCH_S = 150
UNIT_CLASSES_IN_A_BATCH = 12
DEADLINE_TAG = "real-deadline"

Seconds = Mapping[str, Mapping[str, float]]
"""How long each test took, by class and then by method. It orders and splits the work, and never selects it."""


class Kind(Enum):
    UNIT = "unit tests"
    STUDY = "simulations, which use any CPU that they get and have no time limit to miss"
    PROCESS = "tests with real processes, which mostly wait"
    DEADLINE = "tests that hold nodes to the real deadline, and so need cores of their own"


@dataclass(frozen=True)
class TestClass:
    module: Path
    name: str
    has_deadline_tests: bool = False


@dataclass(frozen=True)
class Batch:
    title: str
    kind: Kind
    module: Path
    classes: tuple[str, ...]
    filters: tuple[str, ...] = ()
    """Options of JUnit's launcher that choose among the classes' tests."""
    expected_s: float = LONGEST_BATCH_S


def find_classes(modules: Iterable[Path]) -> Iterator[TestClass]:
    for module in modules:
        sources = module / "src/test/java"
        for file in sorted([*sources.rglob("*Test.java"), *sources.rglob("*IT.java")]):
            name = ".".join(file.relative_to(sources).with_suffix("").parts)
            yield TestClass(module, name, DEADLINE_TAG in file.read_text(encoding="utf-8"))


def plan(classes: list[TestClass], seconds: Seconds) -> list[Batch]:
    """Every test is in exactly one batch. The longest come first, so that none runs on alone at the end."""
    batches = list(_unit_batches([each for each in classes if each.name.endswith("Test")]))
    for each in classes:
        if each.name.endswith("IT"):
            batches += _integration_batches(each, seconds.get(each.name, {}))
    return sorted(batches, key=lambda batch: -batch.expected_s)


def _unit_batches(classes: list[TestClass]) -> Iterator[Batch]:
    for module in dict.fromkeys(each.module for each in classes):
        names = tuple(each.name for each in classes if each.module == module)
        count = math.ceil(len(names) / UNIT_CLASSES_IN_A_BATCH)
        for part in range(count):
            yield Batch(f"{module.name}-units-{part + 1}", Kind.UNIT, module, names[part::count])


def _integration_batches(test: TestClass, seconds: Mapping[str, float]) -> Iterator[Batch]:
    title = test.name.removeprefix("dev.weir.")
    kind = Kind.STUDY if ".sim." in test.name else Kind.PROCESS
    untagged: tuple[str, ...] = ()
    if test.has_deadline_tests:
        untagged = (f"--exclude-tag={DEADLINE_TAG}",)
        yield Batch(f"{title}-deadline", Kind.DEADLINE, test.module, (test.name,), (f"--include-tag={DEADLINE_TAG}",))

    def length_s(methods: list[str]) -> float:
        return sum(seconds[method] for method in methods)

    count = min(len(seconds), math.ceil(sum(seconds.values()) / LONGEST_BATCH_S))
    parts: list[list[str]] = [[] for _ in range(max(1, count))]
    for method in sorted(seconds, key=lambda name: -seconds[name]):
        min(parts, key=length_s).append(method)
    for number, part in enumerate(parts):
        # The first part is whatever the others leave, so that it has the tests that were never timed.
        if number == 0:
            filters = [f"--exclude-methodname=.*#{method}" for other in parts[1:] for method in other]
        else:
            filters = [f"--include-methodname=.*#{method}" for method in part]
        yield Batch(f"{title}-{number + 1}", kind, test.module, (test.name,), (*untagged, *filters),
                    length_s(part) or LONGEST_BATCH_S)
