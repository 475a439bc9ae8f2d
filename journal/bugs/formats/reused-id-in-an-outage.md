# An id that was reused while the registry was silent left totals wrong for good (J-28)

Listed by the review of `04f58b82`.

**How it showed.** Nodes read by their copy while the registry did not answer them. If it had been restored and had given that id to another
schema, those windows were exact and wrong in totals and bills, even after it answered again.

**Cause.** Silence was taken for "unchanged", and nothing remembered that it had been.

**Fix.** A reader or a recount that gets no answer notes the window and the id in the recount ledger. The coordinator keeps asking. An answer that agrees with the
copies ends the note. One that does not has the window read again, as for [a late schema](late-schema-totals.md). A bill or a `weir query` over a noted window asks for
itself, and is refused unless the registry agrees.

**Cost.** The time of a registry's outage has no bill until that ends, or the job names another registry. Each partial writes a small record meanwhile. If an id was reused, all
its events of the outage become invalid, since nothing says when that happened.

**The result itself** is final, and goes by the copy. It is [flagged, and has no bounds](silent-registry-unflagged.md).

**Tests.** `SchemaMissesIT.aWindowIsCorrected…`, `LateSchemaWatcherTest.aWindowThatWasReadByACopy…` and `SchemaCacheTest.onlyAnAnswerThatAgrees…`.
