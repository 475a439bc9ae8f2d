# Matching JSON against the shapes of earlier events

[Planes of bits](vector-json.md) gained nothing on regular JSON with AVX2, which many servers have, and needed groups of events. So `--exact` still cost 0.94 of `a85f4f5d` there,
and samples, small batches, `weir recount` and Flink's deserializer all used the scalar scanner, at about 380 ns an event.

## The design

Producers write few shapes. A *step* is one vector of rules, a rule for each byte: the text before a value, such as `","region":"`, and then a run of text or digits. Four instructions
compare the name, check the value and find its end. Steps are copied only from events that the scalar scanner has passed, and join at *places*, which are named by the path of the value just read.
So every path through the graph is valid JSON, and optional members and arrays add steps but do not multiply them. It needs only `firstTrue`, so it is as fast on JDK 17.

## Each change's own gain

CPU ns an event from CRC to partial, on a crowded Xeon with `-XX:UseAVX=2`. Builds ran side by side and swapped cores; each figure is the best pass of a run.
In every run the partials had the checksum of the build before.

| Change | Input | Before | After |
|---|---|--:|--:|
| Shapes | Hashed keys, exact, JDK 17 | 638, 644, 650 | 557, 574, 578 |
| Shapes, and decoding ahead | No keys, uncompressed batches of 33, exact | 732, 795, 862 | 533, 578, 600 |
| The same | No keys, sampling 7% (before, on JDK 17) | 502, 527, 538 | 466, 467, 467 |
| The same | 820 campaigns, sampling 25% | 437, 439, 448 | 404, 404, 412 |
| The same | 250,000 campaigns, batches of 30, half with no key; one run | 976 | 765 |
| Mostly the block's peek on JDK 17 | Hashed keys, sampling 7% | 453, 456, 488 | 388, 397, 448 |
| Nothing that helps it | Hashed keys, sampling 7%, JDK 25 | 327, 327, 389 | 325, 331, 381 |
| Nothing that helps it | Many shapes, exact; one run | 1,896 | 1,902 |

- **Guessing lengths.** A step's count takes about 20 cycles, and the next load waits for it. But 17 of the reference event's 28 steps nearly always have one length, as ids and times do.
  Advancing by that length behind a branch took a copy and a decode from 452 ns to 340.
- **No call in the loop.** With two rare calls in it, the compiler kept the loop's variables on the stack, at about 60 instructions a step against 38. Its gain was within the noise.
- **Decoding ahead** (`UnkeyedEvents`). Events with no key are decoded before their turns, so their strata are looked up together, and one that is drawn is not read twice.
  It was not timed apart from shapes in the same run. With shapes alone, sampling with no keys was no cheaper than before, since a proof costs more than a search for four names.
- **JDK 17** sampled 2 to 11% slower than `a85f4f5d`, because it paid for the look ahead and had no block peek, which used `VectorMask.toLong`. `firstTrue` and `trueCount` do as well.
  Against `a85f4f5d` on JDK 17, hashed sampling now took 380, 386 and 329 ns against 396, 337 and 338, and spread sampling 413 and 421 against 431 to 439.
- **Recounts and bills** load the Vector API as they run. With `--add-modules` the JVM's warning landed among their output. Their gain was not timed.

## Code that was cold when the burst came

A log of the compiler in a live node showed three faults that no scan in isolation could.

- Practising the planes loaded classes that discarded the other loops' code, while those were still marked fast. Now the planes are practised only when a reader wants them, and each loop is timed again every second.
- The rehearsal of sampling had room for 1,024 strata. With spread keys that filled at once, no stratum got a reservoir, and nothing was shed. So seven hot methods were discarded in the burst's first moment.
- The matcher's first practice never met a length that varies before it was compiled.

Once, in about 150 starts on JDK 17, the matcher never became fast. The scalar scanner then does the work. The cause was not found.

## What lost, and wrong guesses

- A count of operations promised 110 ns for a match. It takes about 170: eleven dependent steps, and the choice among four orders, which no predictor can guess.
- Storing each step's position with no branch gained nothing.
- Turning the peek's masks into vectors, to save a blend, compiled to the same blend.
- A tighter limit for noticing slow code, 3 µs for 10, turned the matcher off for no reason.
- **Not built.** Taking one step for a whole block of events would hide the latency, for perhaps 80 ns, but only in full blocks, so not for samples or batches of 30.
  LZ4 in Java needs about 65 instructions for each of an event's 29 sequences, so it was not tried a fourth time. Wake-ups were left alone: see the profile below.

## Where a whole node's CPU goes

Shares of the process, from async-profiler on the same Xeon with AVX2, 40 to 60 s after its start. Each is one run.

| | Spread keys, 760,000 events/s, 44% decoded | TLS, uncompressed, no keys, exact |
|---|--:|--:|
| The socket, with TLS and its copies | 4% | 34% |
| CRC | 2% | 4% |
| LZ4 | 30% | |
| The record walk | 3% | 1% |
| Finding strata by key | 7% | |
| The peek | 6% | |
| Matching shapes | 13% | 18% |
| Reading fields | 3% | 3% |
| Deciding and adding | 7% | 6% |
| The rest of fetching | 6% | 7% |
| Compilers | 7% | 7% |
| Other threads | 7% | 10% |

In a scan of hashed keys LZ4 is half, and the peek a sixth.

## Whole nodes on a quiet machine

[The benchmarks](../../runs/benchmarks-of-0-3-0.md#kinds-of-input) have the method, and a later table. These were the ratios to `a85f4f5d`, on AMD cores with AVX2, beside those of the build before.

| | Before | Now | Aim | ns an event |
|---|--:|--:|--:|--:|
| `--exact` | 0.94 | 0.79 | 0.60 | 822 |
| No keys | 0.83 | 0.80 | 0.60 | 898 |
| TLS and a producer's defaults | 1.09 | 0.91 | 0.65 | 1,829 |
| Spread keys | 0.94, not good | 0.94, not good | 0.50 | 909 |
| Hashed keys | 0.95 | 1.00 | 0.65 | 602 |

All five aims are missed. Hashed keys are three times the floor of about 200 ns, and spread keys 4.5 times; that floor assumes AVX-512 and a native LZ4 decoder at half the library's time.
Sampling hashed keys decodes one event in twenty, so a cheaper decode cannot help it. Spread keys gained 7% in the scan and nothing in a node, which is not explained.
Flink's job gained from the matcher on every event, so Weir's lead over it with hashed keys fell from 3.6 to 4.1 times to 3.1 and 3.2, though those runs were on different days.

**The loss with TLS** had two parts. The build before cost 1.10 times `a85f4f5d` with both on JDK 25, so the JDK was not the cause. Its scan of small batches with no keys
took 732 to 862 ns against 650 to 733, which is about half of the difference; the rest was not traced.
Its window with 3% good answers did not come again on the quiet machine, with Kafka's log in memory. In trials whose broker was starved, so that the load fell behind, every build,
`a85f4f5d` too, lost all good answers while under 70% busy. So the node had probably been waiting for its broker, which is not proved.
