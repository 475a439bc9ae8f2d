"""Starts the build, the checks and the batches, and keeps their outcomes."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from .lanes import Lane
from .plan import Batch, Kind
from .report import Outcome, Verdict, read_outcomes

# A hang must fail. A test is interrupted, and if that does not end it, its JVM is killed.
TEST_LIMIT = "15m"
COMMAND_LIMIT_S = 3600
JAVA = Path(os.environ["JAVA_HOME"], "bin/java") if os.environ.get("JAVA_HOME") else Path("java")


class Runner:
    """Its methods may be called from many threads at once."""

    def __init__(self, logs: Path, cores: tuple[int, ...]) -> None:
        self.outcomes: list[Outcome] = []
        self._logs = logs
        self._cores = cores
        self._began = time.monotonic()
        self._lock = threading.Lock()
        self._running: set[int] = set()
        self._stopped = False

    def check(self, title: str, command: Sequence[str]) -> bool:
        """Runs a command that counts as one test."""
        began = time.monotonic()
        passed = self._execute(title, command, Path()) == 0
        self._note(title, began, [Outcome("check", title, Verdict.PASSED) if passed else self._failure(title)])
        return passed

    def drain(self, lane: Lane, batches: list[Batch]) -> None:
        """Takes the lane's kinds of batch from a list that all lanes share, until there are none."""
        for kind in lane.kinds:
            while batch := self._take(kind, batches):
                self._run(batch, lane)

    def stop(self) -> None:
        with self._lock:
            self._stopped = True
            for group in self._running:
                _signal(group, signal.SIGTERM)

    def elapsed(self) -> str:
        minutes, seconds = divmod(int(time.monotonic() - self._began), 60)
        return f"{minutes} min {seconds:02} s"

    def _take(self, kind: Kind, batches: list[Batch]) -> Batch | None:
        with self._lock:
            batch = next((each for each in batches if each.kind is kind and not self._stopped), None)
            if batch:
                batches.remove(batch)
            return batch

    def _run(self, batch: Batch, lane: Lane) -> None:
        began, reports = time.monotonic(), self._logs / batch.title
        command = _junit_command(batch, reports)
        if batch.kind is Kind.STUDY:
            command = ["nice", "-n", "19", *command]
        if lane.cores != self._cores:
            command = ["taskset", "-c", ",".join(map(str, lane.cores)), *command]
        status = self._execute(batch.title, command, batch.module)
        outcomes = list(read_outcomes(reports))
        if status != 0 and all(each.verdict is not Verdict.FAILED for each in outcomes):
            outcomes.append(self._failure(batch.title))
        self._note(batch.title, began, outcomes)

    def _execute(self, title: str, command: Sequence[str], folder: Path) -> int:
        with self._log(title).open("w") as log, self._lock:
            # In a group of its own, so that whatever it leaves behind can be ended.
            child = subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                     process_group=0)
            self._running.add(child.pid)
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(COMMAND_LIMIT_S)
        with self._lock:
            self._running.remove(child.pid)
            _signal(child.pid, signal.SIGKILL)
        return child.wait()

    def _log(self, title: str) -> Path:
        return self._logs / f"{title}.log"

    def _failure(self, title: str) -> Outcome:
        lines = self._log(title).read_text(errors="replace").splitlines()
        return Outcome("check", title, Verdict.FAILED, detail="\n".join(lines[-60:]))

    def _note(self, title: str, began: float, outcomes: list[Outcome]) -> None:
        with self._lock:
            self.outcomes += outcomes
            print(f"[{self.elapsed()}] {title}: {len(outcomes)} in {time.monotonic() - began:.0f} s", flush=True)
            for each in outcomes:
                if each.verdict is Verdict.FAILED:
                    print(f"FAILED {each.test_class}.{each.name}; see {self._log(title)}\n{each.detail[:8000]}", flush=True)


def _junit_command(batch: Batch, reports: Path) -> list[str]:
    target = (batch.module / "target").resolve()
    libraries = (target / "test-classpath").read_text()
    # As under Maven: unit tests see the module's classes, and the others its jar.
    own = target / ("classes" if batch.kind is Kind.UNIT else f"weir-{batch.module.name}.jar")
    vectors = ["--add-modules=jdk.incubator.vector"] if batch.module.name == "query" else []
    # Otherwise an exception loses its message and its trace once earlier tests have made its code hot.
    return [str(JAVA), "-ea", "-XX:-OmitStackTraceInFastThrow", "-Xmx6g", *vectors,
            "-cp", f"{target / 'test-classes'}:{own}:{libraries}",
            "org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors",
            f"--reports-dir={reports.resolve()}", f"--config=junit.jupiter.execution.timeout.default={TEST_LIMIT}",
            "--include-classname=.*", *(f"--select-class={name}" for name in batch.classes), *batch.filters]


def _signal(group: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group, number)
