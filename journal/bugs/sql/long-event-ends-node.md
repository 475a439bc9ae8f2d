# One long event could end a node (QUERY-22)

Found by an independent trial of queries.

**How it showed.** An event of 16 MiB held a reader for 30 s in a job with 15 regular expressions. With 75, the node would be taken for stuck, and exit at every start.

**Cause.** A reader noted progress only between events.

**Fix.** Matching a long text notes progress too (`MatchProgress`): before each `LIKE` or backtracking search, and every 4,096 characters that RE2/J reads.

**The event still held its reader up**, and all of that thread's other partitions. Backtracking spent its 40 steps for each character, and then RE2/J began again.

| Option | Verdict |
|---|---|
| Make long texts invalid | Refuses events that are answered rightly today |
| Leave an event part-way | Generated code cannot be suspended, and the event's own partition would still wait |
| **Remember RE2/J's steps** | Chosen, for texts of 64 KiB or more. `AutomatonSearch` builds a deterministic automaton from RE2/J's own program as it reads |

| `[a-z]+0/[0-9]+` on 16 MiB, three times in one JVM on crowded cores | Before, s | After, s |
|---|--:|--:|
| `REGEXP` | 3.7 | 0.14 to 0.42 |
| `REGEXP_EXTRACT` | 5.4 to 6.0 | 0.11 to 0.20 |
| `REGEXP_REPLACE` | 1.8 to 2.0 | 0.18 to 0.21 |

**Cost.** It reads RE2/J's private fields, so a new version of that needs a look. The budget for replacing is now worked out for long texts and not counted, so one at its very edge may get another verdict in replay.

**Later: a counted gap.** A pattern such as `a.{20}b.*c` has a million states, which a crafted text can visit, and the automaton then gave up. `BitParallelSearch` now takes over.
It keeps a bit for each instruction, so its memory does not depend on the text. Fifteen such patterns now take less CPU than RE2/J takes for five.

**What is left.** It says only whether there is a match. If there is one, `REGEXP_EXTRACT` and `REGEXP_REPLACE` still go by the old ways, whose time is linear in the text. Time also grows with the number of patterns.

**Tests.** `SlowEventTest`. `BoundedRegexTest.anAutomaton…` compare both searches with RE2/J.
