# Two acceptances of parts of one doubt undid each other

Found by a reading of the code. It was not seen on real processes.

**Cause.** `weir accept` saved the rest of a doubt as new doubts, and marked the old one accepted. Of two commands that had both read the old one, each saved a rest that held the other's part. Both said that they had accepted, and all of it stayed in doubt.

**Fix.** It saves the accepted part, with the doubt that it belongs to (`InputDoubt.AcceptedPart`). Readers subtract those, in any order. A later doubt about the same time is not touched.

**Cost.** A new kind of record, which 0.3.0 passes over and so goes on doubting.

**Test.** `RecordedGapsTest`.
