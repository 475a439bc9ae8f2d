# What was seen in single runs, and has no test

These figures stood in the manual's known issues until 0.3.0. Each is from the build of its own run, and most are older than [the present main path](../decisions/main-path.md).
[The open bugs](../bugs/open.md) say which are still open.

## Targets of speed and width that were missed

- At the large load's full size, burst windows came after 8.8 to 25 s and calm ones after 3.0 to 3.3 s. 30% was skipped, and three windows of five missed input. (J-34; [later runs](../runs/large-load.md) were better)
- A `HOP` over 250,000 groups whose panes all skipped takes about 6 s. Ten million groups came 19 to 45 s late. (J-40)
- With a million groups, a new reader skips half of its first window, and the next two or three are late. (J-41)
- At the reference load on 24 readers, no answer was within ±1% with spread keys, and 0 to 61% were with hashed ones. (J-56)
- Under skipping, a 95th percentile is ±11% for a lone group and ±16% in mixed traffic, for a target of ±4.5%. (J-66)
- At a million groups, a new gateway's p99 is about 1 s, for a target of 50 ms, and the top ten takes up to 0.58 s. (J-67)
- Under `--exact` a partition must fit on one core. A new node takes 28 to 38 s to help in a burst. (J-71)

## Faults and overload

Missing input and lateness were marked each time.

| What was seen | What to do |
|---|---|
| In bursts at full size, [some windows left under 0.1% of their input unread](../runs/large-load.md#the-fourth-run) with no fault, which makes their upper bounds useless. J-57 may be the cause (J-58) | Use their estimates, and wait for their recounts |
| With a million groups, windows were [up to 2.5 s late when a reader skipped or a node died](../../docs/scaling.md). So were [two or three after a reader started](../experiments/groups/closing-many-groups.md#what-it-costs-elsewhere-and-what-is-left) | Size readers so that none skips |
| A frozen broker [held composed windows for 20 s](../experiments/failures/composers-coordinator.md) in 3 of 22 freezes. Since a likely fix, the worst of 12 was 9 s (J-37) | Wait |
| Windows were late for no known reason: by 0.15 and 0.8 s under faults, and 2.1 and 3.7 s in an upgrade. A frozen zone made one 16 s late (J-47) | Wait |
| After all nodes were killed and restarted on crowded cores, one window came [19 s late and lacked 8 of 2,162 events](../bugs/reading/unexplained-failures.md#after-a-restart-of-all-nodes) (KNOWN-30) | Wait for its recount |
| In a burst under a fetch quota, [a window missed input](../runs/trying-overload-and-mixed-builds.md#what-broke) when one of two nodes was restarted cleanly (QUOTA-2) | Restart nodes between bursts |
| A merger without the CPU to close its windows [fell a minute behind](../runs/trying-overload-and-mixed-builds.md#starving-a-merger), although it left partials out | Give mergers more cores |
| On a fifth of a core, 15% of what exact answers needed, [two runs of six were late and missed input](../runs/release-benchmarks.md) | Give nodes more CPU |
| On links of 700 kbit/s and crowded cores, [four results were late](../bugs/kafka/slow-fetch.md) by up to 2 s. A shard that moves over such a link can take many seconds, and one window came 40 s after its close (AUDIT-10) | Leave nodes spare CPU |
| On readers with a tenth of a core, bounds were [up to 2.5 times as wide as a new one joined](../experiments/reading/quiet-nodes.md#a-new-node-in-a-burst), and [a light source was not exact at first](../decisions/several-sources.md#light-sources-first) (J-72) | Give nodes whole cores |
| `weir verify` took [over half a minute for each million rows of results](../experiments/testing/verifier.md). It parses them all, whatever `--from` and `--to` say. | With very many groups, verify a short run. |

In one of about 150 starts on Java 17, the vector code for JSON never became fast, which costs [only CPU](../experiments/reading/shape-matching.md). Restart a node that does not log `Decodes now use vector instructions`.
