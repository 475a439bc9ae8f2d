#!/usr/bin/env python3
"""Keeps a campaign inside its daily budget: pacing_bot.py GATEWAY_URL CAMPAIGN BUDGET_MICROS"""
import http.client, json, os, sys, time, urllib.error, urllib.parse, urllib.request

gateway, campaign, budget = sys.argv[1], sys.argv[2], int(sys.argv[3])
auth = {"Authorization": "Bearer " + os.environ["WEIR_TOKEN"]} if "WEIR_TOKEN" in os.environ else {}


def ask(question, **params):
    query = urllib.parse.urlencode({"campaign_id": campaign, **params})
    request = urllib.request.Request(f"{gateway}/api/queries/pacing/{question}?{query}", headers=auth)
    return urllib.request.urlopen(request, timeout=20)


def decide():
    with ask("totals", last="today") as response:
        total = json.load(response)["rows"][0]
    # Never pace on the estimate, which is too low half of the time. "pace" is the upper bound, but
    # stays useful while a window with missing input waits for its recount: it assumes that what is
    # missing is no more than the campaign's busiest window today.
    most = total["pace"]["spend"]
    doubt = "" if most == total["measures"]["spend"]["high"] else "assuming "
    return f"{'BID' if most < budget else 'STOP'} {doubt}at most {most:.0f} of {budget} spent"


while True:
    try:
        # A total covers any windows that were missed, so this bot has no need of Last-Event-ID.
        with ask("stream") as stream:
            for line in stream:
                if line.startswith(b"data:"):
                    print(decide(), flush=True)
    except urllib.error.HTTPError as refusal:
        if refusal.code < 500:
            sys.exit(json.load(refusal)["message"])
    except (OSError, http.client.HTTPException):
        pass
    print("HOLD the gateway is away", flush=True)
    time.sleep(1)
