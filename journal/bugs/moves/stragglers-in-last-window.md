# A copy could lack the stragglers of its last window, unflagged

Found by a reading of the code, in an independent test of moves.

**How it showed.** In a test, a record was stamped into the last window that a stopped job had published. The job was saved and loaded, and that window would have been billed without it.

**Cause.** Only the next window's result shows stragglers. A copy has no next window, and the loaded job begins with the first record of a later time.

**Fix.** A save compares where the last result closed each partition with the log (`UnseenStragglers`). If records lie between, the copy gets a notice, as nodes would have written. Totals over that window are then open, and it has no bill.
A save warns of every window that awaits a correction, since nodes can make it only before the move.

**A lead that held.** If a registry proves to have reused an id after a move, nodes do write a notice for the earlier window. A save now warns of unconfirmed schemas too (`SchemaMissesIT.afterAMove…`).

**What is left.** A record that is stamped into that window after the save is in no total of the loaded job.

**Tests.** `MovedJobIT.anEventThatIsStampedIntoTheLastSavedWindow…`.
