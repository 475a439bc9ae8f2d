"""Reads JUnit's reports, and sums them up."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path
from xml.etree import ElementTree


class Verdict(Enum):
    PASSED = auto()
    FAILED = auto()
    KNOWN_ISSUE = auto()
    LACKS_CPU = auto()
    LACKS_TOOL = auto()


@dataclass(frozen=True)
class Outcome:
    test_class: str
    name: str
    verdict: Verdict
    seconds: float = 0
    detail: str = ""


def read_outcomes(folder: Path) -> Iterator[Outcome]:
    for file in sorted(folder.glob("TEST-*.xml")):
        for case in ElementTree.parse(file).iter("testcase"):
            verdict, detail = _judge(case)
            yield Outcome(case.attrib["classname"].split("$")[0], case.attrib["name"], verdict,
                          float(case.attrib["time"].replace(",", "")), detail)


def _judge(case: ElementTree.Element) -> tuple[Verdict, str]:
    for child in case:
        text = child.text or ""
        if child.tag in ("failure", "error"):
            return Verdict.FAILED, text
        if child.tag == "skipped":
            # A test that shows a known issue is reported as skipped, with that as its reason.
            if "Known issue" in text:
                return Verdict.KNOWN_ISSUE, ""
            return Verdict.LACKS_CPU if "This CPU" in text else Verdict.LACKS_TOOL, text
    return Verdict.PASSED, ""


def seconds_by_method(outcomes: Iterable[Outcome]) -> dict[str, dict[str, float]]:
    seconds: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for each in outcomes:
        seconds[each.test_class][each.name.split("(")[0]] += each.seconds
    return seconds


def summarize(outcomes: list[Outcome], tools_required: bool) -> bool:
    """Prints what did not pass, and the counts. Returns whether the run passed."""
    for each in outcomes:
        if each.verdict not in (Verdict.PASSED, Verdict.KNOWN_ISSUE):
            print(f"{'Failed' if each.verdict is Verdict.FAILED else 'Skipped'}: {each.test_class}.{each.name}")
    count = Counter(each.verdict for each in outcomes)
    lacks_tools = tools_required and count[Verdict.LACKS_TOOL] > 0
    if lacks_tools:
        print("In CI, a test that is skipped for want of a tool fails the run.")
    print(f"{count[Verdict.KNOWN_ISSUE]} tests of known issues failed as expected.")
    print(f"{count[Verdict.PASSED]} passed, {count[Verdict.FAILED]} failed, "
          f"{count[Verdict.LACKS_CPU] + count[Verdict.LACKS_TOOL]} skipped")
    return count[Verdict.FAILED] == 0 and not lacks_tools
