# Composed recounts are not made again if their topic and the composers' ledger are both deleted (open)

**How it showed.** A tester of the core deleted both during a stop. None of 13 earlier composed windows was recounted again, in two runs. With only the recounts deleted, all were.

**Cause.** The ledger is recovered from the decisions, which describe the deleted topic, and has no topic id by which to tell the new one from it.

**Left to do.** Start again if the topic begins at offset 0 and lacks the recovered ledger's header. A trial of that passed the tester's script.
