# Advice that named the wrong cause or command

Found by an independent test, as a new user. The third was found by reading.

| What it said | Now |
|---|---|
| For a table's bad row: "'weir check --bootstrap' shows one". That checks the built-in example | The command has the address and `--job` |
| `WeirInvalidInput` had no subject for malformed JSON, and sent a table's troubles to the dead-letter topic | The subject is the topic, and the alert points to `weir status` |
| The command that shows a malformed event named the job's first topic, whichever source it was in. Gateways dropped the dead letter's `topic` | It names the event's own |
| `weir verify` slept in silence until the last result was due | It says how long it waits, and why |

**Tests.** `DashboardIT.eachTroubleHasItsOwnHeadlineAndAdvice` and `FollowedTableIT.windowsSeeTheRows…`. The line of `weir verify` has none.
