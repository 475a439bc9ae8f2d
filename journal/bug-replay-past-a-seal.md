# Replay never ends if the job is changed meanwhile (REPLAY-1)

Found by an independent trial of changes to a job. It is open, and has no test yet.

**How it showed.** `weir replay` had no `--to`, and `weir apply` ran before it reached the latest version. It then took a core and wrote no more, in three runs of three.

**Cause.** Its history of the job is stale, so its last version has no end. The ledger that it reads later is sealed, and a sealed ledger lists every later window. `Replay` should stop at the seal.
