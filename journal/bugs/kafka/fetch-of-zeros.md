# A merger stopped for good on a fetch of zeros

**Found by** a new test, which paused a node, killed its broker and cut the partials' log back.

**How it showed.** Once, for the two minutes that it was watched, each poll failed with `Record size 0 is less than the minimum record overhead`, and the shard published nothing.

**Cause,** by reading. A broker sends from its log's pages without copying them. The answer still lay in the paused node's socket when the file was cut, and so it arrived as zeros.
Kafka's consumer keeps an answer whose first batch it cannot parse, and throws on it at every poll. A seek to the same offset does not drop it. A broker that truncates a log while it is sending could do the same.

**Fix.** `TopicReader` gives up its partitions and takes them again, which drops the answer. The step still fails, once.

**Test.** `ZeroedFetchTest`, on a model of that consumer. The real case depends on a fetch being in flight, and was not seen again.
