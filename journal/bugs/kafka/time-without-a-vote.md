# By arrival, one broker's time was believed without a vote (CLOCK-1)

Left over from [the first fix](time-from-one-broker.md).

**How it showed.** Two of three brokers were 40 s ahead of the third, which led the status topic and agreed with the node's machine. The node followed the one.
It also followed any one broker once the others had been silent for 20 s.

**Cause.** Brokers voted only on a stamp that the machine disputed, and a vote that could not be held passed.

**Fix.** Every stamp is put to the vote (`StampJudge`). While most brokers are silent, a stamp counts only if it agrees with their last vote. Otherwise the time runs on from
the last reading, or a new process waits, and the log says why. If no first vote is had within 5 s, the machine's clock may second a stamp.

| Rejected | Why |
|---|---|
| Never go on without a majority | A rebalancer that moves the `clock-N` topics could stop a job, though all clocks are right. A moved topic now gives its new leader's vote |
| Refuse, or make cuts uncertain, if Kafka refuses those topics | A hosted cluster may forbid choosing a topic's broker. A node whose own clock is half a second off would then never have an exact window |

**Cost.** Each job by arrival on several brokers has a small topic for each, and every node writes to each every two seconds. A refusal of those topics is no longer logged as an error for such a job.

**Since.** A review of the limits found the second rejection too broad. If Kafka refuses the topics, and the node's machine is over 5 s from the one broker, each cut now has any number of offsets in doubt on both sides.
Half a second of skew still costs nothing. The price is that one node with a wrong clock makes its cuts uncertain on such a cluster. A lone broker is the log's clock, and is never disputed. (`FastClockIT.ifKafkaRefusesTheVote…`)

**What is left** is in the limits: an error that most readable clocks share.

**Tests.** `FastClockIT.norFromOne…` was expected to fail before. `StampJudgeTest` has the silent brokers.
