"""Builds Weir once, and runs its checks and tests side by side."""

from __future__ import annotations

import argparse
import json
import os
import re
import shutil
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .lanes import lanes_for
from .plan import find_classes, plan
from .report import Outcome, Verdict, seconds_by_method, summarize
from .runner import Runner

LOGS = Path("target/suite")
TIMES = Path(__file__).with_name("seconds.json")
MAVEN = ["mvn", "-B", "--no-transfer-progress", "-Pstrict,flink"]
BUILD = [*MAVEN, "-T4", "-DskipTests", "package",
         "dependency:build-classpath", "-Dmdep.outputFile=target/test-classpath"]
PYTHON_FOLDERS = ["deploy", "examples", "lab/integrations", "lab/promises", "scripts"]


def python_files() -> list[str]:
    files = (file for folder in PYTHON_FOLDERS for file in Path(folder).rglob("*") if file.is_file())
    return sorted(str(file) for file in files if file.suffix == ".py" or re.match(rb"#!.*python", file.read_bytes()))


def check_sources(runner: Runner) -> None:
    runner.check("spotless", [*MAVEN, "spotless:check"])
    runner.check("flake8", ["flake8", *python_files()])
    runner.check("mypy", ["mypy", *python_files()])
    runner.check("suite", [sys.executable, "-m", "unittest", "suite.test_suite"])


def run_tests(runner: Runner, cores: tuple[int, ...], pattern: str) -> None:
    modules = sorted(pom.parent for depth in ("*", "*/*") for pom in Path().glob(f"{depth}/pom.xml"))
    classes = [each for each in find_classes(modules) if re.search(pattern, each.name)]
    if not classes:
        sys.exit(f"No test class matches {pattern}")
    batches, lanes = plan(classes, json.loads(TIMES.read_text())), lanes_for(cores)
    with ThreadPoolExecutor(len(lanes)) as pool:
        try:
            tasks = [pool.submit(check_sources, runner), *(pool.submit(runner.drain, lane, batches) for lane in lanes)]
            for task in tasks:
                task.result()
        finally:
            runner.stop()
    ran = {each.test_class for each in runner.outcomes}
    runner.outcomes += [Outcome(each.name, "(ran no test)", Verdict.FAILED) for each in classes if each.name not in ran]


def report_times(outcomes: list[Outcome], record: bool) -> None:
    seconds = seconds_by_method(outcomes)
    lines = [f"{sum(methods.values()):7.1f} s  {name}"
             for name, methods in sorted(seconds.items(), key=lambda item: -sum(item[1].values()))]
    (LOGS / "times.txt").write_text("\n".join(lines) + "\n")
    print(f"\nThe slowest classes, of those in {LOGS / 'times.txt'}:", *lines[:15], sep="\n")
    if record:
        rounded = {name: {method: round(took) for method, took in methods.items() if took >= 1}
                   for name, methods in seconds.items() if name.endswith("IT")}
        TIMES.write_text(json.dumps(rounded, indent=1, sort_keys=True) + "\n")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    choice = parser.add_mutually_exclusive_group()
    choice.add_argument("pattern", nargs="?", default="",
                        help="run only the classes whose full names match, such as 'Test$' or 'ReplayIT|BillsIT'")
    choice.add_argument("--record-times", action="store_true",
                        help=f"rewrite {TIMES.name}, by which later runs order and split the classes")
    options = parser.parse_args()

    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    # Only Linux can pin a process to cores, so elsewhere there is one lane.
    cores = tuple(sorted(os.sched_getaffinity(0))) if sys.platform == "linux" else ()
    runner = Runner(LOGS, cores)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if runner.check("build", BUILD):
            run_tests(runner, cores, options.pattern)
            report_times(runner.outcomes, options.record_times)
    finally:
        runner.stop()
    print(f"\nTook {runner.elapsed()}.")
    return 0 if summarize(runner.outcomes, tools_required=os.environ.get("CI") == "true") else 1


if __name__ == "__main__":
    sys.exit(main())
