"""Takes a gateway's address and a token, and prints each answer as the client understood it."""
import sys

from openapi_client import ApiClient, ApiException, Configuration, DefaultApi

api = DefaultApi(ApiClient(Configuration(host=sys.argv[1], access_token=sys.argv[2])))
one = ["campaign_id=c0042"]

for answer in [
    api.job(),
    api.latest("pacing"),
    api.history("pacing", filter=one, last="5m"),
    api.totals("pacing", by="campaign_id", last="1h", top=2),
    api.cumulative("pacing", filter=one, last="1h"),
    api.breakdown("pacing", by="device", filter=one, last="1h"),
    api.audit("pacing", last="1h"),
    api.cluster(),
]:
    print(answer.to_json())
totals = api.totals("pacing", filter=one, last="1h")
print(str(totals.rows[0].measures["spend"].high is None).lower())
try:
    api.latest("absent")
except ApiException as refusal:
    print(refusal.status)
