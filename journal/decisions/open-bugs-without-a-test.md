# What became of the open bugs that had no test

Status: replaced by [the list of open bugs](../bugs/open.md), which keeps a broken promise until it is fixed or proved impossible.

**The problem.** Each open bug must have a test that is expected to fail, and the README marked 24 that had none. Such a test fails the suite if it ever passes, so it cannot depend on timing.
Many of them were no more than a duration, or one sighting on the main path that has since been replaced.

| Option | Why it lost or won |
|---|---|
| Keep them listed, with a mark | Nobody can tell when such an item is fixed, so the list only grows |
| Give each a test that asserts a speed | It would pass on a fast machine and fail the suite |
| **Fix it, test it, or say here why it is no open bug** | Chosen. Targets of speed belong in [the benchmarks](../../docs/internals/benchmarks.md), with their misses |

UNIQUE-2, HELP-2, START-9 and GATEWAY-44 have entries of their own.

## Fixed, or given a test

| Bug | Outcome |
|---|---|
| PACING-1: `weir verify` is very slow on names with one hash code | [Fixed](../bugs/tables/colliding-names.md) |
| KNOWN-30: input missed after a restart of all nodes | The one cause that was shown is gone with the old rescue. `PausedHandoverTest` has passed since `e2d3d40c` |
| STRESS-7: [a codec needs a folder with room](../bugs/kafka/codec-needs-disk.md) | Expected failure in `NativeCodecsTest`. Trying the node's own folder as a fourth would narrow it, and not end it |
| CUT-1: [no bill after a race and a new leader](../bugs/time/cuts-remade-in-deleted-input.md) | Expected failure in `AcceptedCutsTest`. The fix loosens a proof that no input was lost, which is no small change |
| QUERY-1: [the verifier and a huge Protobuf event](../bugs/formats/protobuf-memory.md) | Expected failure in `ProtobufTest` |
| GATEWAY-41: [amounts that are not shown as money](../bugs/gateway/ratio-shown-as-money.md) | Two expected failures in `CsvFormatTest` |

## Taken off the list

In each, the result was marked late or flagged, and no answer was wrong. **None of these is proved gone, and none was measured again for this entry.**

| Item | What was seen | Why it is no open bug |
|---|---|---|
| QUOTA-2 | [A window missed input](../runs/trying-overload-and-mixed-builds.md#what-broke) at a clean restart, in a burst under a quota | One sighting on the old path, never traced. A related cause has [a fix and tests](../bugs/kafka/new-node-under-quota.md#a-node-that-comes-back). The simulator has no quotas |
| QUORUM-8 | By arrival, [results miss input](../bugs/time/cutters-on-slow-links.md) over a round trip of more than 1 s | A limit. Reading an end and saving its cut then take longer than the default deadline |
| APPLY-1 | [`weir apply` took over a minute](../bugs/jobs/apply-with-short-panes.md) in a split | A duration. Its three causes are fixed and tested, and the command says when to run it again |
| J-37 | A frozen broker held composed windows for 20 s, in 3 of 22 freezes | [Not seen in 12 freezes](../experiments/failures/composers-coordinator.md) since a likely fix. The worst was 9 s |
| J-47 | Five windows were 0.15 to 16 s late | Single sightings on the old path, never traced |
| AUDIT-10 | [Results were late](../bugs/kafka/slow-fetch.md) at 700 kbit/s on crowded cores, once by 40 s | A link that slows suddenly is [a stated limit](../../docs/concepts/limits.md), with `SlowLinkTest`. The 40 s was one sighting on the old path |
| J-72 | Wider bounds at a handover on a tenth of a core; vector code that once stayed slow | Speed, on the old reader |
| J-34, J-40, J-41 | The large load, and `HOP` over many groups, were late | Missed targets of speed. [The runs at full size](../runs/full-size-on-the-new-path.md) have later figures for the first |
| J-56, J-66 | Bounds were wider than their targets | Missed targets of accuracy for a given CPU |
| J-71 | Under `--exact` a partition must fit on one core, and a new node took 28 to 38 s to help | Speed |
| J-58 | At full size, [windows left under 0.1% of their input unread](../runs/large-load.md#the-fourth-run) with no fault | Sightings on the old path, never traced. Later ones came with partials that slow brokers saved late |
| HELP-1 | Two faults of readers left input unread in simulation | Each seed that showed it is mended. None of 700 further seeds did |
| J-67 | A new gateway of a million groups was slow | A missed target of speed. A gateway now warms up before it passes `/readyz` |
