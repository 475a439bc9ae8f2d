# Three refusals gave advice that could not be followed

Found by independent tests of moves and of plain use.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, a bill with `unique` said that input was "gone, or in doubt", though all of it was in the log and accepted | A loaded job has no ids from before the load, and the message knew only of other causes | It names the load, the time from which such a query has bills again, and what can bill the time before |
| After a move, a bill of the first day was refused, though it was of whole quarters of an hour | The range began before the job did, and that time can only be read from the input | The refusal gives the job's start |
| Once `shards` had been raised, `weir apply --back-to` said to leave `shards:` out | The check of a new file was made of a stored one too | An earlier version comes back on the job's shards. A file that states fewer is still refused |

**Tests.** `MovedJobIT` for the first two, and `RaisedShardsIT.anEarlierVersionComesBack…`.
