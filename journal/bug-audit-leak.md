# A token for one campaign read what the others spent (GATEWAY-6, KNOWN-3)

**How it showed.** With two campaigns, the audit of one window gave a limited token the other's spend to the
unit. A breakdown's `unlisted` gave most of it.

**Cause.** Both are sums of real values over all groups, and were given to every reader. The same sums were in
each dashboard's summary, in the `high` of a breakdown's totals, and in the metrics.

**Fix.** A limited token gets only the alarm of the audit's `amount`. Its share is withheld too, since someone
who knows that their own row missed can divide by it. Metrics give amounts out of 1. On a breakdown, a limited
token's `GroupFilter` discloses `unlisted` only as nothing or unbounded. Its totals by a field are still bounded
by its own whole groups. A token that may not read the query of whole groups is not given bounds from it.

**Cost.** For a limited token, a sampled breakdown has `high: null` in `unlisted` and in totals with no `by`,
where it had a bound that held what all campaigns left out. Such a token still sees how many bounds were
checked, and a plain query's `unlisted`, which is a worst case from counts of events.

**Tests.** `SecurityTest.onlyATokenForEveryGroupLearnsFromTheAuditWhatTheyAddUpTo` and
`aBreakdownDoesNotTellALimitedTokenHowMuchOthersLeftUnlisted`. The cases are `gateway/audit-leaks-spend` and
`known/audit-leaks-spend`.

**Found later,** by the promises check (`burst-small`, seed 2701, P49). That cost made one campaign's total of a sampled breakdown
unbounded for its own token, and bounded for a token for all. Both now get it from a plain query with the same events, if the job has
one (`TotalsOfWholes`), which is narrower than either was. `cumulative` and the dashboard do not. The test is
`SecurityTest.aCampaignsTotalOfABreakdownIsBoundedAndTheSameWhoeverAsks`.

**Also.** Whether to hide went by the version that was asked about. A change of the key can make a query a breakdown, or stop it
being one, while its history and streams run on, and the amounts showed again. It now goes by each window's own version. A dashboard
for limited tokens therefore no longer shares its sums with one for all groups. The tests are
`SecurityTest.norDoesItOnceItsFieldHasJoinedTheKey` and `norDoesAStreamWhoseQueryBecomesABreakdown`.

**Still open (GATEWAY-20).** A composed window with more groups than fit in 64 MB adds the real amounts of those that it drops to
`unlisted`, and to the `high` of a group that one of its slices dropped. A gateway cannot tell that part from a worst case.
`SecurityTest.aComposedWindowDoesNotTellALimitedTokenWhatItsDroppedGroupsHad` is expected to fail.

**Still open (GATEWAY-21).** Where no plain query can stand in, the two tokens still differ, and the promises check counts that against
P49. So it is for a query in event time whose slots are not strata, since that is a breakdown too. Both bounds hold. Withholding the
bound from every caller who filters would make them agree, but would take a right answer from those who may have it. A fix needs results
to say which part of `unlisted` is a worst case. `SecurityTest.aCampaignsTotalOnOneDeviceIsTheSameWhoeverAsks` is expected to fail.
