#!/usr/bin/env python3
"""usage: pacing_bot.py GATEWAY[,GATEWAY...] BUDGET [FIELD=VALUE...]

Paces the campaigns of one of the job's budgets, or only those named. A bidder obeys each one's latest
line: "c1 BID 40%" of its opportunities, or none after "c1 HOLD" or "c1 STOP". A token goes in WEIR_TOKEN.
"""
import contextlib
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

RESERVE_S = 5 * 15  # What is left must last until the next decision, even if demand jumps fivefold.
seen: dict[str, tuple[int, float, float, float]] = {}  # By campaign: time, spend, share, and demand a second.


def decide(name: str, row: dict[str, Any], to: int, may_try: bool) -> str:
    spent = row["spent"]["estimate"] or 0
    then, before, share, demand = seen.get(name, (to, spent, 0, row["rate_per_second"]))
    if share and to > then and spent > before:
        demand = (spent - before) / share / ((to - then) / 1000)
    share = 1 if row["left"] is None or not demand else max(0.01, min(1, row["left"] / demand / RESERVE_S))
    if not row["safe"]:  # A source may be silent only because all bots hold, so try a few bids each minute.
        share = 0.01 if share == 1 and row["reasons"] == ["stale", "silent_source"] and may_try else 0
    seen[name] = to, spent, share, demand
    return f"BID {share:.0%}" if share else "STOP" if "spent" in row["reasons"] else f"HOLD {row['reasons'][0]}"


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
    try:  # A gateway that is well sends something every second.
        with urllib.request.urlopen(urllib.request.Request(gateway.rstrip("/") + path, headers=headers), timeout=2) as stream:
            said.pop(gateway, None)
            for line in stream:
                event = json.loads(line[5:]) if line.startswith(b"data:") else {}
                if "rows" in event:
                    rows.update({"/".join(map(str, row["group"].values())): row for row in event["rows"]})
                    to, since, is_whole = event["to"], since if event["to"] == to else time.monotonic(), not event["more"]
                may_try = to % 60_000 < 10_000 and time.monotonic() - since < 10  # However long a window is.
                if is_whole and ("rows" in event or may_try != tried):
                    tried = may_try
                    print("".join(f"{name} {decide(name, row, to, may_try)}\n" for name, row in rows.items()), end="", flush=True)
    except (OSError, ValueError, http.client.HTTPException) as problem:
        why = explain(problem)
        if isinstance(problem, urllib.error.HTTPError) and problem.code == 400:
            sys.exit(why)  # No gateway will answer this request.
        if said.get(gateway) != why:
            print(gateway, why, file=sys.stderr)
        said[gateway] = why
    for name in rows.keys() & seen.keys():  # It bids nothing meanwhile, so that time says nothing of demand.
        seen[name] = *seen[name][:2], 0, seen[name][3]
    print("".join(f"{name} HOLD no_gateway\n" for name in rows), end="", flush=True)
    time.sleep(0.2)
