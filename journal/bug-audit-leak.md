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
