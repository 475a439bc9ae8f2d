# What an idle reader costs, and how soon a new one helps

**Problem.** The goal for an idle reader on three brokers is 0.02 cores, 15 connections and 15 requests a second. **It is not met.**

A reader of 24 silent partitions was measured for 40 s, by its threads' CPU time, its sockets, and the debug log of Kafka's `NetworkClient`.
It took 0.055 cores, 27 connections and 52 requests a second.

| Part | Requests a second | Cores |
|---|--:|--:|
| The reader thread: fetches, and metadata when it doubts a silent leader | 31.3 | 0.025 |
| Following plans, requests and rescues | 6.8 | 0.004 |
| The consumer group | 4.3 | 0.005 |
| Three producers: progress, status, partials and metadata | 4.3 | 0.004 |
| The admin client: settings, topics and restores | 3.6 | 0.006 |
| The capacity probe and the clock | 1.7 | 0.001 |
| The compiler, a minute after the start | | 0.007 |

## Tried

| Change | Gain | Verdict |
|---|---|---|
| Only the mergers of shard 0 check the job's topics | The admin client's requests fell from 3.6 to 2.2 a second, and the checks' CPU from 0.0047 to 0.0033 | Kept. The check for a restore stays on every node, since it protects what that node knows |
| A connection that brings nothing rests for up to 1 s, and at most half the time to the close | Fetches fell from 28.5 to 5.7 a second, but 22.8 `ListOffsets` took their place | Taken back; see the commit "Try a longer rest between fetches of silent partitions" |

The wrong guess was that a cursor with no backlog is never behind. Its lag is the time since it last saw the log's end, so the shedder took the rest for lag and prepared to skip.
A longer rest needs the shedder to know of it, or a fetch that waits on the broker. Fetch sessions were not built: they shorten requests, but make no fewer.
Even with no fetches there would be 19 requests a second. Fifteen connections would need the clock, the probes and the three producers to share theirs.

## A new node in a burst

A new node waited for its compiler to go quiet, which took 17 s of the 20 s before it had work. While others skip, it is enough that it would do better than they do.
So it now asks for work once its dry run reads as large a share as they report, and at least 3 s before a close.

A second reader joined one that was skipping, four times in each setting, with the builds in turn. These are the seconds from its start until it had partitions:

| Load | Before | After |
|---|---|---|
| 60,000 events/s of 3 KB, `--cpus 0.1` | 20, 11 | 13, 13 |
| The firehose at 0.6 to 1.1M events/s, `--cpus 0.25` | 28, 18 | 18, 24 |

**That proves no gain, and the goal of narrower bounds within 20 s was missed**: in the second setting they came after 28 and 38 s, with either build. The machine had two to five
runnable threads for each core, so a start alone took up to 10 s. The rule is kept since it never waits longer than the old one; it needs measuring on whole cores.
In the first setting the window of the handover was wider in both builds, by up to ±6.9% against ±2.6%. The cause was not found.
