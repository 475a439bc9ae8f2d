# A merger published as exact before it had read the doubts (OPS-2)

Found by an independent test, the outside case `start_while_ends_offline`.

**How it showed.** The topic of the input's ends was offline when a moved job's first node started. After 11 s it published the whole gap as an exact, unflagged 0.

**Cause.** A merger stops waiting for its first look after 10 s, which is meant for a silent partition of the input. Its gaps were then "none", though it had read nothing.

**Fix.** All time is in doubt until `InputLossWatcher` has read what is recorded.

**Cost.** Those results have no upper bound until their recounts. To hold them back would stop the job for as long as that topic is offline.

**Test.** `AbsentNodeIT.aMergerThatCannotReadTheDoubts…`
