"""The processes of one job of three nodes, and the verdicts on it."""
import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
WEIR = HOME / "weir"
NODES = range(3)


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


def seconds(utc: str) -> float:
    return datetime.fromisoformat(utc + "+00:00").timestamp()


def wait_until(condition: Callable[[], object], what: str) -> None:
    give_up = time.time() + 300
    while time.time() < give_up:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.5)
    sys.exit(f"Gave up waiting until {what}.")


class Cluster:
    """Node N serves HTTP on `port` + N. Every process logs to a file in `folder`."""

    def __init__(self, folder: Path, bootstrap: str, namespace: str, port: int, cpus: str) -> None:
        self.folder, self.bootstrap, self.namespace, self.port, self.cpus = folder, bootstrap, namespace, port, cpus
        self.kafka = "--bootstrap", bootstrap
        self.job = *self.kafka, "--namespace", namespace
        self.children: list[subprocess.Popen[bytes]] = []
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.failures: list[str] = []

    def conduct(self, trial: Callable[[], None]) -> int:
        """Runs a trial, ends its processes, and gives its exit status."""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        try:
            trial()
        finally:
            for child in self.children:
                child.terminate()
            for child in self.children:
                try:
                    child.wait(15)
                except subprocess.TimeoutExpired:
                    child.kill()
        say(f"{len(self.failures)} checks failed.")
        return 1 if self.failures else 0

    def check(self, holds: object, what: str) -> None:
        say(("ok: " if holds else "FAILED: ") + what)
        if not holds:
            self.failures.append(what)

    def start(self, log: str, *arguments: object, program: Path = WEIR) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{log}.log", "a") as out:
            self.children.append(subprocess.Popen([program, *map(str, arguments)], stdout=out, stderr=subprocess.STDOUT))
        return self.children[-1]

    def run(self, *arguments: object, weir: Path = WEIR) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([weir, *map(str, arguments)], capture_output=True, text=True, timeout=600)
        with open(self.folder / f"{arguments[0]}.log", "a") as log:
            log.write(done.stdout + done.stderr)
        return done

    def succeed(self, what: str, *arguments: object, weir: Path = WEIR) -> str:
        done = self.run(*arguments, weir=weir)
        self.check(done.returncode == 0, what + (f": {(done.stdout + done.stderr)[-500:]}" if done.returncode else ""))
        return done.stdout

    def address(self, node: int) -> str:
        return f"http://127.0.0.1:{self.port + node}"

    def get(self, node: int, path: str) -> str:
        with urllib.request.urlopen(self.address(node) + path, timeout=20) as reply:
            return str(reply.read().decode())

    def launch(self, node: int, job: Path, weir: Path = WEIR, roles: str = "reader,merger,gateway", flags: Iterable[str] = ()) -> None:
        self.nodes[node] = self.start(f"node{node}", "run", *self.kafka, "--job", job, "--cpus", self.cpus, "--roles", roles,
                                      "--data-dir", self.folder / f"node{node}", "--http-port", self.port + node, *flags, program=weir)

    def await_work(self, node: int) -> None:
        wait_until(lambda: re.search(r"(?m)^weir_partitions [1-9]", self.get(node, "/metrics")), f"node {node} has partitions")

    def restart(self, node: int, job: Path, weir: Path = WEIR) -> None:
        self.nodes[node].terminate()
        self.nodes[node].wait()
        self.launch(node, job, weir)
        self.await_work(node)

    def create_input(self, topic: str, stamps: str) -> None:
        self.run("kafka-tool", "TopicCommand", "--bootstrap-server", self.bootstrap, "--create", "--topic", topic,
                 "--partitions", 12, "--config", f"message.timestamp.type={stamps}", "--config", "retention.bytes=-1")

    def committed(self, topic: str) -> list[str]:
        """A topic's JSON values."""
        lines = self.run("kafka-tool", "consumer.ConsoleConsumer", "--bootstrap-server", self.bootstrap, "--topic", topic,
                         "--from-beginning", "--isolation-level", "read_committed", "--timeout-ms", 4000).stdout.splitlines()
        return [line for line in lines if line.startswith("{")]

    def boundaries(self) -> list[float]:
        """When each version begins, in seconds since the epoch."""
        return [seconds(at) for at in re.findall(r"from (\S+)Z", self.run("apply", *self.job, "--list").stdout)]

    def await_version(self, number: int, seconds_after: float = 13) -> None:
        wait_until(lambda: len(self.boundaries()) >= number, f"there is a version {number}")
        time.sleep(max(0, self.boundaries()[number - 1] + seconds_after - time.time()))
