# 2,300 subscribers

The aim: 2,300 filtered streams on one 2-core gateway get each window of 6,560 rows within 300 ms
(p99), none missed or repeated, also when the gateway is killed.

```sh
./weir bench subscribers --gateway-cpus 2,3 --windows 14 --kill never   # or between, or during
```

It starts real Kafka and gateway processes (512 MiB heap), and publishes made-up results in four
shards. Each subscriber has its own token. Delay runs from the request to commit, a little before
the result is visible, to the client's last byte.

## Resuming

Windows are published out of order and shard by shard, so a window's time cannot be an event id, and
gateways complete windows in different orders. The id is an offset in each shard. It stands for the
windows that lie wholly before it, which is the same set everywhere. A subscriber is only that
cursor; it has no queue, so a slow one costs one 16 KiB chunk.

## Runs

The machine's 32 cores were busy with other work (load average 35 to 69), so these are noisy. Kafka
and the clients shared two more cores. With a kill, both gateways shared the same two cores and each
parsed every window. The first two rows ran at normal priority and the rest at raised priority.

| Version | Kill | Warm-up / timed windows | p50 | p99 | p99 of the first two windows |
|---|---|---|---|---|---|
| One thread, each event rendered afresh; an idle second gateway | never | 3 / 10 | 258 | 569 | 1,873, 928 |
| Two threads, equal filters share bytes | during | 6 / 10 | 260 | 1,196 | 1,595, 1,189 |
| The same | never | 6 / 14 | 167 | 399 | 1,471, 494 |
| The same | during | 6 / 14 | 183 | 662 | 2,192, 1,135 |
| **The same, C1 compiler only** | never | 6 / 14 | 181 | **292** | 520, 218 |
| The same | between windows | 6 / 14 | 196 | **409** | 603, 465 |
| The same | during a window | 6 / 14 | 212 | **740** | 779, 513 |

No run missed, repeated or mixed up a window.

I expected the fan-out to be the cost. At first it was (130 to 200 ms on one thread), but then the
compiler was: a gateway works for a moment every ten seconds, and C2 left it in slow profiling code
for seven windows. The launcher now gives a node that is only a gateway C1 alone. That is a little
slower once warm, and far quicker to get there.

**The 300 ms was met, narrowly, without a kill, and missed with one.** After a kill between windows,
the six windows on the second gateway had p99s of 193 to 253 ms; the misses came before it, while two
gateways shared the cores. A kill in the middle of a window makes 2,300 clients reconnect and show
their tokens before they get it, and that one window took 786 ms. With an untouched second gateway
it took 2.6 s, so the warm-up now moves subscribers back and forth.
