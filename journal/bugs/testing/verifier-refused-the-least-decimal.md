# `weir verify` called the least decimal invalid

Found by an independent test with odd events.

**How it showed.** It failed right results that held `-9223372036854775.808` at scale 3.

**Cause.** The verifier took a decimal's range to be symmetric, which is so only in a job with strict readings. Other jobs' nodes read any value whose units fit in 64 bits.

**Fix.** The verifier does the same. It costs nothing.

**Test.** `TypesTest`.
