# A late schema was never added once both copies of its note were lost (J-9)

Left over from [the design of corrections](../../decisions/corrections.md), and first listed as a limit.

**How it showed.** The recount ledger and the schemas topic were deleted. A window that had been read without a schema kept its short total after the schema came.

**Cause.** Only those notes told such a window from one with junk.

**Fix.** A coordinator that finds no backlog in the ledger compares the first record of the schemas topic with the first result. If that topic is the younger, it announces each earlier window of the last six days that had unreadable events. Reading those again notes what they still lack. A coordinator that outlives the ledger writes back the notes in its memory.

**Cost.** Totals over those windows are open until they are read again, and for good if their input has expired. That was the reason not to do this whenever the ledger alone is new, which still holds.

**Test.** `SchemaMissesIT.orThoughTheSchemasTopicIsLostToo`
