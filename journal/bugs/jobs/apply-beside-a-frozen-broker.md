# `weir apply` said "Cannot reach Kafka" while one broker of three was frozen

Found by an independent test, once, and traced by a reading of the code.

**Cause.** Before it made a version's topics, it allowed 3 s for the list of brokers. An admin client waits 5 s for the broker that it has picked, so it never tried a second.

**Fix.** It allows 15 s, as the other commands do, and all take that from one place.

**Test.** `OneBadBrokerTest.theListOfBrokers…`.
