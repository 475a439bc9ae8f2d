# KNOWN-9: dear events of a kind never seen can all be skipped

This is open. Simulation shows it in two ways: one campaign's rows miss until its first dear event is read, and a run far larger than any before brings coverage by amount under the promised 90%.

**Cause.** The sample, and all earlier windows, look just like those of a log without such events.

**Tried.** A larger allowance for surprises by amount (`LargeEventAllowance.BY_AMOUNT`), in `simulate tails --traffic extreme.many.runs.spread --read 5 --runs 20`:

| `BY_AMOUNT` | Held by amount | The median arm, over what its errors need |
|---|--:|--:|
| 1.4 (kept) | 89.8% | 5,400 |
| 0.5 | 90.3% | 15,200 |

The second passes on this seed, but nearly triples every arm to gain half a point. That is tuning to the test. `bounds: worst-case` and recounts do cover such events.

**Tests.** `SimulationIT.aCampaignsOwnRowsHold…` and `nineTenthsOfTheAmount…` demand the full rates, and are expected to fail. Two others keep floors of 80% and 85%.
