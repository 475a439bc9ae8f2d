# `TO_TIMESTAMP` gave null for `MAR` and `pm` (K-9)

Fixed. Known from a trial of other programs' input, and shown by an independent test.

**How it showed.** Under `dd-MMM-yyyy hh:mm a`, a third of the sales had `MAR` and a third `pm`. A `WHERE` on that time gave exactly 700 of 2,100, and no event was invalid.

**Cause.** The JDK's formatter is case-sensitive unless it is told otherwise. Oracle writes `MAR`, and many libraries `pm`.

**Fix.** Every pattern is read without regard to case. So is the name of a zone, where it says whether summer time is meant. It costs nothing that was seen.

**Test.** Four cases in `TimeFormatTest`.
