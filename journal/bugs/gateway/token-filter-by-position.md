# A limited token got other groups from an old version's metrics, and from a peer (CLIENT-1, CLIENT-8, K-20)

Found by an independent test, the outside cases `budgets/token_gets_others_gauges` and `budgets/token_gets_a_peers_groups`. K-20 came from a reading of the code.

**How it showed.** After `GROUP BY` changed its order, advertiser 7's scrape of `metrics?job_version=1` had the budgets of advertisers 8 and 9.
With `regions=all` and a peer that checked no tokens, a token for one group got every group of that peer. And tokens went to peers over plain HTTP.

**Cause.** A filter holds positions in a group. The scrape took one version's positions for another's. A peer applied the token as it saw fit, and its answer was added unchecked.
A peer that read the token more narrowly gave an exact sum that lacked its share of the other groups.

**Fix.** `AuthorizedGroupFilter.granted` makes a token's filter from the names of whichever fields are returned, and refuses if they lack one that limits the token.
A peer's part carries a digest of its filter by names (`RegionScope`), and is refused with 403 unless that equals this gateway's. Its rows are filtered again too.
A request with a token gets 403 if a peer is reached over plain HTTP beyond loopback.

**Not chosen.** Sending the token's values to the peer as filters: a long token would then pass the limit on a request's size, and the peer would still give figures about all groups, such as counts of invalid events.
Refusing such a `--peer` at the start: that would stop the node's readers and mergers at an upgrade, and a gateway without tokens loses nothing by it.

**Cost.** The form of a part changed, so `regions=all` gets 409 until every region is upgraded.

**Tests.** `TokenScopeTest` asks every route in the API's description, with every version, with and without a peer that checks tokens. `RegionsTest.aPeerJudgesTheCallersTokenItself` and `aTokenGoesToNoPeerOverPlainHttpBeyondLoopback`.
