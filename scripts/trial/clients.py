"""A gateway's clients, as an older build's manual describes them."""
import csv
import http.client
import itertools
import json
import re
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from trial.cluster import NODES, Cluster


def documented_calls(checkout: Path) -> list[str]:
    """The examples of the API in its manual, apart from the stream."""
    manual = "".join(page.read_text() for page in sorted(checkout.glob("docs/**/*.md")))
    calls = re.findall(r'(?m)^curl "\$API(/[^"]+)"', manual)
    return ["/api/queries/pacing" + call for call in calls]


def rows_of(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(text.splitlines()))


def ask(cluster: Cluster, node: int, path: str) -> Any:
    text = cluster.get(node, path)
    return rows_of(text) if "format=csv" in path else json.loads(text)


def names_in(answer: Any, at: str = "") -> set[str]:
    """The paths of its members, whichever item of a list has them."""
    if isinstance(answer, dict):
        return {path for name, value in answer.items() for path in {f"{at}.{name}"} | names_in(value, f"{at}.{name}")}
    return {path for item in answer for path in names_in(item, at)} if isinstance(answer, list) else set()


def differences(old: Any, new: Any, at: str = "", is_flagged: bool = False) -> Iterator[str]:
    """Where an answer no longer says what it did. It may have more members, and a
    total that is flagged for late or invalid events may allow for them, as the changelog warns."""
    if isinstance(old, dict) and isinstance(new, dict):
        is_flagged |= any(reason in (new.get("reasons") or "") for reason in ("late_input", "invalid_input"))
        for name, value in old.items():
            if not (is_flagged and name.endswith(("high", "pace", "basis", "degraded", "reasons"))):
                yield from differences(value, new.get(name, "absent"), f"{at}.{name}", is_flagged)
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, (before, after) in enumerate(zip(old, new)):
            yield from differences(before, after, f"{at}[{index}]")
    elif old != new:
        yield f"{at} was {str(old)[:100]}, and is {str(new)[:100]}"


class Subscriber(threading.Thread):
    """Follows a stream, and resumes it on the next gateway whenever it ends."""

    def __init__(self, cluster: Cluster, path: str, first_node: int) -> None:
        super().__init__(daemon=True)
        self.addresses = [cluster.address((first_node + node) % len(NODES)) + path for node in NODES]
        self.window_ends: list[int] = []
        self.refusals: set[int] = set()
        self.connections = 0
        self.headers: dict[str, str] = {}

    def run(self) -> None:
        for address in itertools.cycle(self.addresses):
            try:
                self.follow(address)
            except urllib.error.HTTPError as refusal:
                self.refusals.add(refusal.code)
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.5)

    def follow(self, address: str) -> None:
        with urllib.request.urlopen(urllib.request.Request(address, headers=self.headers), timeout=35) as stream:
            self.connections += 1
            event: dict[str, str] = {}
            for line in stream:
                name, _, value = line.decode().partition(":")
                event[name] = value.strip()
                if line.isspace():
                    if event.get("event") == "window":
                        self.window_ends.append(json.loads(event["data"])["window_end"])
                        self.headers["Last-Event-ID"] = event["id"]
                    event = {}
