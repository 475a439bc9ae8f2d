"""The runner must never drop a test, or pass one that failed."""

import contextlib
import io
import re
import tempfile
import unittest
from pathlib import Path

from .lanes import lanes_for
from .plan import Batch, Kind, TestClass, plan
from .report import Verdict, read_outcomes, summarize


def runs(batch: Batch, method: str, tagged: bool) -> bool:
    """Whether JUnit's filters let a test through."""
    def patterns(option: str) -> list[str]:
        return [each.split("=")[1] for each in batch.filters if each.startswith(option)]

    def matches(option: str) -> bool:
        return any(re.fullmatch(pattern, f"a.LongIT#{method}") for pattern in patterns(option))

    return (not patterns("--exclude-tag" if tagged else "--include-tag") and not matches("--exclude-methodname")
            and (matches("--include-methodname") or not patterns("--include-methodname")))


class SuiteTest(unittest.TestCase):
    def test_each_test_of_a_split_class_runs_once_even_if_it_was_never_timed(self) -> None:
        seconds = {"one": 400, "oneMore": 100, "two": 90, "three": 5, "four": 1}
        batches = plan([TestClass(Path("lab"), "a.LongIT", True)], {"a.LongIT": seconds})
        self.assertEqual(len(batches), 5)
        for method in [*seconds, "new"]:
            for tagged, kind in ((False, Kind.PROCESS), (True, Kind.DEADLINE)):
                self.assertEqual([each.kind for each in batches if runs(each, method, tagged)], [kind])

    def test_each_unit_class_runs_once(self) -> None:
        classes = [TestClass(Path(module), f"{module}.N{n}Test") for module in ("core", "cli") for n in range(71)]
        self.assertCountEqual([name for batch in plan(classes, {}) for name in batch.classes],
                              [each.name for each in classes])

    def test_any_machine_runs_every_kind_and_deadline_tests_share_no_core(self) -> None:
        for count in range(1, 130):
            lanes = lanes_for(tuple(range(count)))
            self.assertEqual({kind for lane in lanes for kind in lane.kinds}, set(Kind))
            (alone,) = [lane for lane in lanes if Kind.DEADLINE in lane.kinds]
            self.assertEqual([lane for lane in lanes if set(lane.cores) & set(alone.cores)], [alone])

    def test_a_failure_or_a_missing_tool_fails_the_run_and_a_known_issue_does_not(self) -> None:
        for body, verdict, passes in [("", Verdict.PASSED, True),
                                      ("<failure>Known issue</failure>", Verdict.FAILED, False),
                                      ("<error/>", Verdict.FAILED, False),
                                      ("<skipped>Known issue: A-1</skipped>", Verdict.KNOWN_ISSUE, True),
                                      ("<skipped>This CPU has no vectors</skipped>", Verdict.LACKS_CPU, True),
                                      ("<skipped>no kcat</skipped>", Verdict.LACKS_TOOL, False)]:
            with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(io.StringIO()):
                Path(folder, "TEST-a.xml").write_text(
                    f'<testsuite><testcase classname="A" name="b()" time="1">{body}</testcase></testsuite>')
                outcomes = list(read_outcomes(Path(folder)))
                self.assertEqual([each.verdict for each in outcomes], [verdict])
                self.assertEqual(summarize(outcomes, tools_required=True), passes)
