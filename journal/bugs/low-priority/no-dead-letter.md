# An event that was invalid only at low priority had no dead letter

**Found by** an independent test of `62c35477`, the outside case `copies/no_dead_letter`.

**How it showed.** The window counted the event as invalid, and a refused bill pointed to dead letters that did not exist.

**Cause.** Readers judge only the fields of the other queries, and the later pass threw its rejects away.

**Fix.** A window's first reading sends letters, at the readers' limit, for the sources and fields that no other query reads. It tells the field by its name in the reason, so an event may rarely get two. It costs nothing for valid events.

**Test.** `LowPriorityTroubleIT.anEventThatIsInvalidOnlyAtLowPriorityHasADeadLetter`.
