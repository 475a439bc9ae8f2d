# Starting cold

**Problem.** A node took 4.5 s of CPU to start, and 14 s in its first 25 s at 80,000 events/s. Under
a quota of 0.55 CPU that was 10 s before it read anything, and its first two windows were late.

One core of a busy, shared machine; the options in each group ran side by side, once.

| Option | CPU to start | After 5 s more | After 20 s more |
|---|---|---|---|
| As it was | 4.5 s | 9.1 s | 14.3 s |
| A class-data archive | 2.5 s | 5.8 s | 10.6 s |
| *At 160,000 events/s:* the archive | 3.4 s, 3.0 s | 8.0 s, 7.3 s | 16.0 s, 15.0 s |
| The archive from class names alone, without lambdas | 3.7 s | 8.3 s | 15.8 s |
| And less inlining in the quick compiler | 3.1 s | 7.5 s | 15.1 s |
| And five times the threshold for compiling | 3.1 s | 7.2 s | 15.5 s |

What the compiler flags saved in compiling was spent interpreting, so they were dropped.

**Choice.** The launcher makes the archive whenever it builds, from the names in
`cli/node-classes.txt`. That adds 6 to 10 s to a build. An archive made when a node exits would not
help the first start, and one made at start would cost more than it saves. A tree that was built by
Maven alone runs without one.

**A synthetic warm-up was not built.** The scan was at full speed about a second after its first real
event, so there was little to gain, and made-up events would have taught the compiler branches that
real ones do not take. What cost the first window was [the governor](governor.md) believing the cost
of that second. It no longer does, and a node's first 2 s of reading are not held against `--cpus`.

**What is left.** A job begins with the window in which it was started, so a node started in the
last few seconds of a window publishes that one late, and says so. A new job that
starts under load often has its first full window flagged `accuracy` ([why](controller.md)). Under a quota of half a CPU a
new node still needs 20 to 30 s before its answers are good.
