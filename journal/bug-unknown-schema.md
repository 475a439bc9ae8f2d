# "No such schema" was taken for ever (QUERY-6, QUERY-10, KNOWN-26)

**How it showed.** After the registry lost a schema, the bill had no rows and exited 0. When it did not know a new id for
two seconds, a total stayed exactly 100 for a truth of 1000. And one batch of 3,000 unknown ids held a reader for a minute
(`query/registry_forgets`, `query/registry_lags`, `query/registry_junk_ids`).

**Cause.** An unknown id made an ordinary invalid event at once, and a reader waited for each id in turn.

**Fix.** The registry says the same of junk, of a schema that is on its way and of one that it has lost, so Weir goes by time
and by its own results.

- A reader leaves a batch unread at its first id that has been unknown for less than 30 s. After a wait that found no schema,
  none waits for a second.
- A recount or a bill that meets an unknown id within 30 s of the window's end reads the window again after that.
  So does the recount of a pane from before a query began, which otherwise gave an exact 100 for a truth of 1000. That was seen
  on real processes, with and without the fix, and has no test.
- A bill refuses a window with more such events than its result or recount had invalid or unread (`MissingSchemaCheck`).
  For a job of composed queries alone it goes by the panes. Without that, one junk record refused such a job's bill.
- A schema whose reference is not found counts as unknown, and is asked for again.

Never believing the registry would be simpler, but one junk record would then keep a window's totals open for good.

**Cost.** A new junk id flags `missing_input` for 30 s, where it flagged `invalid_input`, and delays that recount as long. A
bill needs a flag for junk ids in a window that was sampled and not yet recounted, or never will be. A
recount or a bill still asks about each junk id in turn. A schema that is more than 30 s late still leaves a short total, flagged `invalid_input`.

**Tests.** `SchemaCacheTest`, `JunkSchemaIdsTest`, `SchemaRegistryIT`, `AvroTest.aReferenceThatIsNotFoundIsAskedForAgain`.
