# What breaks at the limits?

## The first run

**Questions,** written before it. With a third of the large load and all of its groups, where does the time go when a job starts under load, when a zone's nodes die in a burst, and when readers must skip?
Then, at 8M events/s, are 250 nodes on time, and which cost grows with their number? One machine holds neither 24 shards with their own cores nor 250 JVMs, and the earlier runs kept no profile.

## The second run

**Question,** written before it. With rivals chosen group by group, do a thousand nodes that join under 8M events/s publish every window whole and on time, and if not, which step has the time?

## The third run

**Questions,** written before it. At full size and after the changes: is a job that starts under load on time from its second window? What does a zone's death in a burst cost? Are 24 and 12 readers on time?
A third of the load has a third of the partials, and few readers to be slow.

## The fourth run

**Questions,** written before it. Does a broker's death cost one window when the input has three replicas and the job 24 shards on many brokers? Do `check` and `status` say that a query of low priority cannot keep up with 8M events/s, and is pacing on time beside it?
Are a thousand nodes whole and on time, now that starved readers give up their partitions?

## The fifth run

**Question,** written before it. The fourth run's last, which a fault of ours left unanswered.
