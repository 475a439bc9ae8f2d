# A window that was read by the wrong schema kept its lower bound (OPS-8)

Found by an independent test, the outside case `restore_keeps_reused_schema`.

**How it showed.** After a load, the registry showed that an id had been reused. The window could not be read again, and its total was at least 10,100, for a true 1,100. With no load, the same was true until the correction.

**Cause.** A reused id was announced like stragglers or a late schema. Those only add events, so the window lost only its upper bound.

**Fix.** The notice says that the window was misread. A total over it is then treated like one over an unverified window, until the correction comes.

**Cost.** Such a total loses the lower bound of all its windows under that version of the job, and not only of the misread one.

**Test.** `ShortWindowsTest.aWindowThatWasReadByTheWrongSchema…`
