# A source that falls silent

Status: current.

A job read a local topic and a mirror of another region's. The mirror stopped. Two minutes later the total was 95 million of about 150,
exact and not stale, `weir status` said that all was well, and the bot kept bidding. Windows follow the log, so the total was right about the log.
But nothing watched any source but the first, and no total knew of it.

A source is now silent after its `max_silence`, or by default after three windows without events that follow six with some.
The hard part is the default's memory: a gateway that starts during the silence must know of those six windows. Only the last option was built.

| Where the past comes from | Why not |
|---|---|
| The gateway's own probe of end offsets | A restart forgets it, and the bot bids again |
| A count for each source in results | A change of format, and a gateway holds only an hour of windows |
| The decisions topic | It has the offsets, but among every sampling choice of a window |
| The records' timestamps | Exact if brokers stamp them. A mirror keeps its producers' stamps, and one from the future hides the silence |
| **Offsets at window boundaries: by brokers' stamps, or else from the job's cuts** | Chosen. Both exist already |

`SourceActivity` searches back in doubling steps, so a silence of three days takes under 50 lookups. While the probe sees a source grow, nothing is
searched. Only a search declares silence, so a stuck probe cannot. A gateway answers 503 until its first search has ended or failed.

A total is stale only if its query reads the source, and its range has the latest window or reaches past the limit. So yesterday's is not.

**What it costs.** If a source has only one bot's wins, a pause of three windows makes the total stale, and the bot then never bids again.
Weir cannot tell that from a broken mirror. To let a silence lapse would bring the first fault back, so [the bot tests it](bot-tests-a-silence.md).

**What is left.** A new gateway cannot apply the default once the source's last records, or its cuts, have expired, or while its search fails. It served unflagged at first,
so a restart ended a long silence. It now calls the source silent from its own start. The price is a false alarm for a rare source that has been idle for its whole retention.
Stray events, partial retention and records without events all hid a silence at first. [The fix](../bugs/gateway/silence-by-offsets.md) reads the log.

**Tests.** `SilenceJudgeTest`, and `SilentSourceIT` with both kinds of stamp and a gateway that starts late.
