# Three ways in which a job outgrew its nodes' heaps (COMPOSE-9, COMPOSE-12, KNOWN-10)

Found by the independent review of `b3d01f95`.

| | How it showed | Cause | Fix |
|---|---|---|---|
| COMPOSE-9 | A composed query of 40 columns over 95,000 groups killed the node at each start | Rows were taken to be no larger than their sums, and all their JSON was held at once | Rows are written one at a time, and a group's room counts its columns |
| COMPOSE-12 | No node could start after 400 refreshes of a lookup table | Every version's parsed table stayed in every heap, and each reading of the job topic copied every file | Only 16 jobs are kept whole, and the rest as outlines without rows (`ParsedJobs`). Files are shared. A change is refused once they would take over 256 MiB |
| KNOWN-10 | Adding a `HOP` made each merger under 800 MiB exit, and going back did not help | Nobody asked the mergers, and any version ever composed counted | Nodes report `heap_bytes`, and a change is refused while a merger has too little. Only the latest version makes a node exit |

**Cost.** A query with over about 20 columns from few sums holds fewer groups: about 55,000 with 40 columns. Each version's
file is still in every heap, and is parsed once at each start. A small merger leaves an earlier version's last composed
windows to a larger one.

**Tests.** `GroupsWithoutARowTest.theRowsOfAQueryWithManyColumnsTakeNoMoreThanTwiceTheRoomOfItsTable`,
`JobHistoryTest.theRowsOfOldLookupTablesAreNotAllKept`, `JobChangerTest`, which has both refusals.

A version's id is asked for each record, so the digest of its file is remembered. The file's hash code was tried first, but
two jobs with the same `--seed` and start then had one id if their files collided
(`JobHistoryTest.jobsWhoseFilesHaveOneHashCodeHaveDifferentIds`).

**Later: each file was parsed more than once.** [The case of 400 versions](../../runs/bug-cases-on-the-new-path.md) took six minutes to start on crowded cores. A version's late counters depend on all earlier versions,
and a starting node asked a fresh history for each source's topic, so it parsed every file once more for each source. `JobHistory.inputTopics` now parses only the latest (`JobHistoryTest.itsTopicsAreTold…`).
Half of each parse was a pattern that trims a table's cells, and is now used only on cells that may need it: a file of 720 KB takes 75 ms of CPU, from 155.
A start still parses every version once, and so does any command that needs the latest job. Storing each version's late counters with it would end that.

**Later still: no one part is to blame (K-28).** 150 such files were parsed under Java Flight Recorder, on crowded cores. Each took 156 ms of CPU in the first fifty, and 58 in the last.
Of the samples, 18% were in YAML, 28% in the CSV, 31% in building the join's lookups and 10% outside the parser, where the job is hashed. So no cheaper step would halve a start, and nothing was changed. It takes a stored outline of each version.
