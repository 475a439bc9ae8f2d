# How can what every node fetches stay small?

Status: current.

**Problem.** Every node fetched every plan: 0.36 MB a window for 14,000 groups, and by computation 1.5 MB at full size, whether or not it sampled. Each order for help repeated all tasks, which came to 1.9 MB a window with 48 busy readers.
An independent test measured both. Times a thousand nodes, that is more than the partials.

## Plans

Every node needs to know which windows are published. Only a reader that samples needs the sizes.

| Option | Verdict |
|---|---|
| Fetch the sizes only once sampling begins | Not built. A burst's first second would have no plan, and that is when one matters most |
| A new topic for the sizes | Not built. It would need new rights, and a step in every upgrade |
| Both in the plan's partition, with readers skipping the large records | Kafka always returns the first batch whole |
| **A summary beside the orders, and whole plans on demand** | Chosen |

Capacities do not depend on the rate, so an older plan serves for the start of a burst. A calm reader fetches about 10 kB of plans a second: all of a small job's, and one in four windows at 0.36 MB.
One that samples, or is 30% busy and would gain by sampling, follows them all. A node that never samples fetches one when it starts.

The summaries' topic is not compacted. So a node follows the plans until it has heard a summary, and a leader with nothing to publish repeats its last every 15 s.

**Cost.** At the start of a burst a calm reader's plan may be minutes old, for the fraction of a second until it has fetched the last. That was not measured. The simulator gives every reader every plan.

## Orders

| Option | Verdict |
|---|---|
| A partition of orders for each group of nodes | Not built. It is the only one that makes a node's bytes independent of the cluster, but mergers and successors need all contested tasks, and the topic would have to grow with the cluster |
| **Changes to the last orders, which are repeated whole every 2 s** | Chosen. Orders of up to 16 tasks are always whole |

A change is named by a hash of its base, since two planners write by turns and may differ. A node's bytes now follow the number of tasks, and no longer the square of it. **In trouble they still grow with the cluster.**

[The runs](../runs/after-a-slowdown.md) have the figures.
