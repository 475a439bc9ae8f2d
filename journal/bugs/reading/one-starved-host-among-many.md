# One starved host made every window of a thousand nodes late

**Found by** [runs of 250 and 1,000 nodes](../../runs/faults-and-many-nodes.md), and their profiles.

**How it showed.** One of 32 hosts lost nearly half of its CPU, and had 31 readers. They were the last in every close. Most windows took 2 to 4 s, and two took 25 and 27 s.

| Cause | Fix | Test |
|---|---|---|
| At the cutoff, a rescue was called off if its owner was alive, and nothing else helps a window that a live owner still owes. A late window waits for as long as any of its partials come. One reader needed 26 s for 67,000 events | A rescue goes on until its owner is done. What a late window lacks is read by others, if that is at most an eighth of the partitions and the readers have time | `HelpPlannerTest.aRescueGoesOnPastTheCutoff…`, `aLateWindowIsNotLeftToAnOwnerThatCrawls` |
| Speeds were compared only if readers were 12% busy on average, and were held to within a factor of two. These were 3% busy, and the starved ones ten times slower than the rest | Among idle readers, one that stays four times slower and is itself busy counts for an eighth. With nothing to read it is tried again after 60 windows | `RebalancePlannerTest.butOneThatIsStarved…` |
| That fix made a new bug. A reader with no partitions is the first choice as a helper, so starved ones were given what others lent, and saved it after up to 2.2 s | It offers no help while it is set aside. **This was not run on many machines** | The same test shows who is set aside, but not that its reports stop |
| A review of that found another. Its speed was restored after 60 windows, but no rebalance followed, so it stayed idle for good | That now asks for one | The same test, which had placed the partitions itself |
| A merger chose among all of a window's partials again after each that came, with one order of readers for all rescues. With 250 readers that cost as much as adding them | Partials are taken one by one, and each group of rivals is settled by itself (`RivalGroups`) | `PartialSelectionTest.eachOfManyRescuesIsSettledByItself` |

**Not chosen: give partitions only to as many readers as the load needs.** Every cost of a close follows the readers that have partitions, so 70 of the thousand would do better than all.
But a job that needs its thousand would gain nothing, and one whose load jumps would be short of readers until a rebalance.

**Cost.** A few partitions of a late window may be read twice. A starved reader that has recovered is idle for up to twelve minutes.
