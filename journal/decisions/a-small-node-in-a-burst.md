# What widened a small node's bounds in a burst?

Status: current. **Most of the loss with hashed keys is won back. Spread keys and good capacity still fall short.** Change 4 was [taken back](a-reserve-for-the-windows-end.md) after these runs, so "all changes" is no longer the product.

**Problem.** In [the benchmarks of 0.3.0](../runs/benchmarks-of-0-3-0.md), bounds under overload were wider than at `cf026fb1` in all twelve pairs (K-33). The same sample gives the same bound, so the node read less, or less evenly.

## Where the CPU goes

These are the seconds of CPU in the burst's 25 s, by thread, as medians on a quiet machine. "Others" are about fifty threads that watch Kafka, merge and serve.

| | Reader | Others | C1 | C2 |
|---|--:|--:|--:|--:|
| 0.3 CPUs: `cf026fb1` | 5.5 | 1.5 | 0.3 | 0.2 |
| Before | 4.9 | 2.0 | 0.4 | 0.3 |
| With changes 1 to 3 | 5.3 | 1.7 | 0.3 | 0.2 |
| 0.6 CPUs: `cf026fb1` | 12.6 | 1.6 | 0.3 | 0.5 |
| Before | 11.6 | 2.2 | 0.4 | 1.0 |
| With changes 1 to 3 | 12.4 | 2.0 | 0.3 | 0.3 |

Of the reader's time on a small node, a profile gives a third to LZ4, 15% to the socket and checksums, 30% to the scan and 15% to planning and requests.
One compilation of 0.3 s stops half of such a node's reading for two seconds, and that stretch is then sampled thinly.

## The changes

1. **[The trial of sampling](sampling-on-trial.md) judges one overload,** and believes a saving once it has seen one. A verdict on cold code used to last into the next burst, which then skipped while it decoded everything.
2. **A node that reads and merges has the JVM's usual thresholds for C1.** [The higher ones](jvm-flags.md) left a quarter of the other threads' time in the interpreter.
3. **It also compiles in smaller pieces** (`FreqInlineSize=100`, `InlineSmallCode=800`). Over a node's first 100 s, C2 took 3.1 s in place of about 5. Its dearest method took 64 ms, where it had taken 220 to 650.
4. **A cursor that skips keeps time in reserve,** up to half a second. A window's last 8% had odds of 4 to 12 where the rest had under 2, which was a third of the variance. With slower last rounds, `SheddingTest` has mean odds of 1.04 times those of even skipping, and had 1.20.
5. **Heavy partitions share what is left equally** (`HashedKeyShares`). It all went to one, whose keep probability then swung from 0.07 to 0.85. Its odds were 10 where even skipping would have had 2.7.
6. **The floor under heavy partitions gives way** by up to half, where that keeps the ordinary ones whole. The slow second after a close used to make some of those skip.

No change alters replay, since each choice is in the sampling record.

## What each gains

Every build read the same live input in one trial of `weir bench overload --firehose --warm-up 30`, as `--systems checkout/NAME:CPUS`, on a quiet machine of 32 EPYC vCPUs. The broker kept only 200 MB of each partition, since fresh memory was too slow for the pump.
A cell has the median over the runs of each window's median bound on spend in ±%, and the widest of any run. Each line adds to the one above.

| Three runs | 0.3 CPUs | 0.6 CPUs |
|---|---|---|
| `cf026fb1` | 4.94 3.94 3.33; 5.8 | 0.96 0.88 0.97; 3.3 |
| Before | 8.16 5.47 3.63; 9.6 | 3.59 1.83 1.26; 3.8 |
| Change 1 | 7.95 5.87 3.96; 8.7 | 1.31 1.08 0.90; 1.9 |
| Change 2 | 5.05 3.87 3.77; 5.9 | 1.36 0.89 0.83; 2.8 |
| A reserve for every cursor that skips | 4.82 5.89 3.37; **11.3** | 1.32 0.78 0.96; 3.5 |
| More methods kept from inlining (lost) | 5.12 5.52 3.61; 7.8 | 1.77 1.19 0.84; 3.3 |
| Change 3 | 5.09 5.22 3.39; 7.9 | 1.24 1.27 0.81; 1.7 |
| Rounds 1.75 times as long (lost) | 6.05 4.05 3.78; 6.9 | 2.63 0.78 0.79; 3.9 |

| Four runs, on a quieter host | 0.3 CPUs | 0.6 CPUs |
|---|---|---|
| `cf026fb1` | 4.23 3.27 3.16; 4.6 | 0.88 0.76 0.76; 2.1 |
| Changes 1 to 3 | 4.38 3.75 3.35; 6.0 | 0.88 0.74 0.77; 1.3 |
| That reserve, and those methods | 4.16 3.27 3.30; 7.6 | 1.14 0.82 0.76; 3.0 |
| Change 5 | 4.27 3.23 3.05; 4.9 | 1.36 0.76 0.76; 3.1 |
| A backlog thinned by at most a fifth (lost) | 4.46 3.38 3.22; 5.9 | 1.11 0.74 0.84; 1.4 |

Runs of one build differ by a third, so only changes 1 and 2 stand out here. A reserve for every cursor seemed to cost the first window on 0.6 CPUs, where ordinary partitions skip a little. So it now shrinks with the share that is skipped.

The simulator has no such noise. `weir simulate stragglers --parts cpu-ladder --keys hashed` gives these median and widest bounds:

| Share of exact's CPU | 0.25 | 0.35 |
|---|---|---|
| Before | 4.66, 10.9 | 0.74, 3.72 |
| That reserve, and change 5 | 3.84, 10.8 | 0.75, 3.40 |
| Changes 4 to 6 | 4.05, 10.2 | 0.75, 2.58 |

## Where it stands

These are three runs each, as above. "Before" is the same build with the six changes undone.

| Keys | Build | 0.3 CPUs | 0.6 CPUs |
|---|---|---|---|
| Hashed | `cf026fb1` | 5.64 5.39 3.65; 7.2 | 1.59 0.82 0.77; 2.7 |
| | Before | 6.33 6.52 4.10; 8.7 | 5.86 1.64 1.15; 6.1 |
| | **All changes** | 5.56 4.63 **3.72**; 5.9 | 0.89 0.79 0.76; 1.1 |
| Hashed, on another host | `cf026fb1` | 6.86 5.26 3.46; 7.8 | 1.10 2.21 0.86; 2.8 |
| | **All changes** | Not run | **2.03** 0.80 0.86; 2.2 |
| | Without `FreqInlineSize` | 4.29 3.92 4.35; 5.5 | 1.18 1.66 0.77; 2.1 |
| | Without change 3 | 4.27 3.64 3.58; 5.4 | 2.27 0.87 0.90; 3.2 |
| Spread | `cf026fb1` | 5.60 4.81 4.47; 6.1 | 2.43 2.04 2.09; 2.4 |
| | Without `FreqInlineSize` | **5.91 5.26 4.76**; 6.0 | **3.24 2.20** 1.99; 3.2 |
| | Without change 3 | 5.75 5.31 4.58; 6.2 | Not run |

None of these missed input. On a crowded, slower machine, one node with 0.3 CPUs missed some in one window, with changes 1 to 3 and the first reserve.

| Runs that were good, with hashed keys | 1.05 CPUs | 1.1 | 1.2 |
|---|---|---|---|
| `cf026fb1` | 1 of 3 | 3 of 3 | 6 of 6 |
| All changes | 0 of 3 | 0 of 3 | 4 of 6 |

On 1.1 CPUs the other threads took 2.0 s of the burst, against 1.6, and the readers got 24.6 s against 25.2. Without change 3, C2 took up to 2.8 s of a burst, and with it at most 0.25.

## What it costs

Only a node that both reads and merges has new flags. These are medians of three runs, side by side on the quiet machine, before and after.

| Case | Before | After |
|---|--:|--:|
| `bench groups`, warm: ns to scan an event; to close a row; to write it as JSON | 301; 239; 386 | 288; 230; 356 |
| With `--groups 500000 --unkeyed 0.5 --keep 0.3`: the same | 274; 1,330; 683 | **335**; 1,241; 633 |
| `bench inputs --windows 2`, batches of 33: ns an event | 1,628 | 1,553 |
| Batches of 5. The load fell behind in every run, so this is weak | 2,964 | 2,801 |
| `bench overload --cold` on 0.61 CPUs: C1 and C2 before the burst, s | 3.4 and 4.6 | 4.5 and 2.8 |

So **ranges of very many groups take a fifth longer to scan** on such a node. `FreqInlineSize` does that, but without it C2 took 0.7 s of some bursts. In one cold start of three, one window was late and missed input, both before and after. At `cf026fb1` none did.

## What lost

| Option | Why |
|---|---|
| Keep the code for each batch and each row from C2 | It did as well as change 3 in one run, but small batches and many groups need that code |
| Name more methods that are not to be inlined | With change 3 it saved C2 nothing more, and it would apply to large nodes too |
| No speculation (`PerMethodTrapLimit=0`) | No code was discarded in the burst, but C2 took 1.4 s of it, against 1.0 |
| Send all other code to C1's last tier at once, by tiny thresholds that are scaled up for hot code | The other threads saved about 15% more. C1's start took 6.5 s in place of 5, and small hot methods were no longer inlined |
| Longer rounds | 17% more was read for the same bytes in one run, but with half as many blocks no bound was narrower |

## Wrong guesses

- **That the first skip is too late.** With few groups it comes 0.9 s into a burst. The unevenness was at the window's end, and between partitions. With a long tail, [the late first skip](the-slowest-reader.md) is what saves exact windows, so it is unchanged.
- **That an allowance of the estimator made some second windows far wider.** In a trace of the median rows, twice the standard error was 80 to 90% of the arm.
- That one broker on four cores could feed twelve nodes. The pump fell behind in all six such trials.

## What remains

The other threads still take a fifth of a node with 0.3 CPUs. No one of them takes over a tenth of that, and most are timers by which faults are noticed.
They take 0.2 to 0.4 s more of a burst than at `cf026fb1`, which is about half of the gap in what is read. The rest was not traced, nor was the wider first window with spread keys.
