# A reader samples events only while that is seen to save time

Status: current.

## The problem

A reader that fell behind sampled events, unless few of them were in large, keyed strata. That rule was fitted to JSON at one speed of the exact path, which has since [become cheaper](readers-table.md).
Sampling that saves nothing costs accuracy for no gain.

These are the costs of a scan of the reference load, with 820 campaigns and spread keys, over that of the exact scan in the same build. Reservoirs had a share of the capacity that they get with no plan.
The machine was overloaded, so the ratios are good to about 5%.

| Build | An eighth | A fortieth | A four-hundredth |
|---|--:|--:|--:|
| `cf026fb1` | 1.03 | | |
| With the table of rows | 1.20 | 1.11 | 0.98 |

So on that machine even a thin sample of plain JSON saved nothing. Dear formats and expressions were not timed.

## The options

| Option | Verdict |
|---|---|
| Fit the rule again | It would be wrong for the next format, processor or decoder |
| Read the saving off the regression of time on the share decoded | It is fitted to all ticks, busy or idle, and its slope has a floor, so it never says that there is none |
| Time both ways on the same batches | It costs CPU all the time, and caches make the second way look cheaper |
| **Compare busy ticks that sampled with the latest busy ticks that did not** | It costs nothing, and measures all that a tick pays for |

`SamplingTrial` gives sampling five busy seconds, so that its code is compiled and its reservoirs fill. If an event then costs over 95% of what it did exactly, the reader reads exactly, and skips if it must.
It tries again after a minute. If the CPU has slowed meanwhile, sampling seems to lose, and one exact tick puts that right.

That [went wrong on small nodes](a-small-node-in-a-burst.md), where the verdict was on cold code and outlasted the calm. So a trial now also needs two million events, is forgotten after three calm seconds, and cannot undo a saving that it has seen.

The old rule stays as a first test, so that the large load never pays for a trial.

## What it does not do

A trial that fails has still cost five seconds of sampled answers. And a reader that was never busy while it read exactly has nothing to compare with, so it goes on sampling.
