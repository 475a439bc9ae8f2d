#!/usr/bin/env python3
"""usage: pacing_bot.py GATEWAY[,GATEWAY...] BUDGET [FIELD=VALUE...]

Paces the campaigns of one of the job's budgets, or only those named. A bidder obeys each one's latest
line: "c1 BID 40%" of its opportunities, or none after "c1 HOLD" or "c1 STOP". A token goes in WEIR_TOKEN.
"""
import contextlib
import dataclasses
import http.client
import itertools
import json
import os
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from typing import Any

SURGE, DELAY_S = 5, 5  # What is left must last a window and its delay, even if demand jumps fivefold.


@dataclasses.dataclass
class Campaign:
    to: int
    spent: float
    demand: float  # What bidding in full would spend in a second.
    window_s: float = 10
    share: float = 0
    is_measured: bool = False
    was_cut_off: bool = False


seen: dict[str, Campaign] = {}


def decide(name: str, row: dict[str, Any], to: int, may_try: bool, delay_s: float) -> str:
    spent, rate = row["spent"]["estimate"] or 0, row["rate_per_second"] or 0
    # Whoever bid before may have taken any share, so at first one window may cost all that is spent.
    its = seen.setdefault(name, Campaign(to, spent, max(rate, spent / 10)))
    if its.share and to > its.to and spent > its.spent:
        seconds = (to - its.to) / 1000
        measured = (spent - its.spent) / its.share / seconds
        if its.was_cut_off and seconds > its.window_s:  # It held for some of that time.
            its.demand = max(its.demand, measured)
        else:  # A window may have had few wins by chance, or have begun before its share did.
            its.demand, its.window_s, its.is_measured = max(its.demand / 2, measured), seconds, True
    its.was_cut_off &= to == its.to

    def share_for(demand: float) -> float:
        return 1 if row["left"] is None or not demand else max(0.01, min(1, float(row["left"]) / demand / SURGE / (its.window_s + delay_s)))

    share = share_for(its.demand)
    if not row["safe"]:  # A source may be silent only because all bots hold, so try a few bids each minute.
        has_plenty = share_for(its.demand if its.is_measured else rate) == 1
        share = 0.01 if has_plenty and row["reasons"] == ["stale", "silent_source"] and may_try else 0
    its.to, its.spent, its.share = to, spent, share
    return f"BID {share:.0%}" if share else "STOP" if "spent" in row["reasons"] else f"HOLD {row['reasons'][0]}"


def get(gateway: str, path: str) -> Any:
    """A gateway that is well sends something every second."""
    return urllib.request.urlopen(urllib.request.Request(gateway.rstrip("/") + path, headers=headers), timeout=2)


def lateness_s(gateway: str) -> float:
    """In event time, spend shows only after the job's `lateness`."""
    with get(gateway, "/api/job") as answer:
        job = json.load(answer)
    paced = [each["query"] for each in job["budgets"] if each["name"] == budget]
    return float(sum(query["window"]["lateness_ms"] for query in job["queries"] if query["name"] in paced) / 1000)


def explain(problem: Exception) -> str:
    with contextlib.suppress(OSError, http.client.HTTPException):
        if isinstance(problem, urllib.error.HTTPError):
            return f"{problem}: {problem.read(2000).decode(errors='replace')}"
    return str(problem)


gateways, budget, *filters = sys.argv[1:] if len(sys.argv) > 2 else sys.exit(__doc__)
path = f"/api/budgets/{budget}/stream?" + urllib.parse.urlencode([("filter", each) for each in filters])
headers = {"Authorization": "Bearer " + os.environ["WEIR_TOKEN"]} if "WEIR_TOKEN" in os.environ else {}
said: dict[str, str] = {}  # By gateway, its last problem.
for gateway in itertools.cycle(gateways.split(",")):
    rows: dict[str, dict[str, Any]] = {}
    to, since, is_whole, tried = 0, 0.0, False, False
    try:
        delay_s = DELAY_S + lateness_s(gateway)
        with get(gateway, path) as stream:
            said.pop(gateway, None)
            for line in stream:
                event = json.loads(line[5:]) if line.startswith(b"data:") else {}
                if "rows" in event:
                    rows.update({"/".join(map(str, row["group"].values())): row for row in event["rows"]})
                    to, since, is_whole = event["to"], since if event["to"] == to else time.monotonic(), not event["more"]
                may_try = to % 60_000 < 10_000 and time.monotonic() - since < 10  # However long a window is.
                if is_whole and ("rows" in event or may_try != tried):
                    tried = may_try
                    print("".join(f"{name} {decide(name, row, to, may_try, delay_s)}\n" for name, row in rows.items()), end="", flush=True)
    except (OSError, ValueError, http.client.HTTPException) as problem:
        why = explain(problem)
        if isinstance(problem, urllib.error.HTTPError) and problem.code == 400:
            sys.exit(why)  # No gateway will answer this request.
        if said.get(gateway) != why:
            print(gateway, why, file=sys.stderr)
        said[gateway] = why
    for name in rows.keys() & seen.keys():
        seen[name].was_cut_off = True
    print("".join(f"{name} HOLD no_gateway\n" for name in rows), end="", flush=True)
    time.sleep(0.2)
