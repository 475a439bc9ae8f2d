# A backfill emptied the first of two repeated hours (K-16)

Fixed. It was a listed limit, and an independent test showed it.

**How it showed.** A sale for each minute of both of Oslo's hours from 02:00 was sent over a year later. The first hour had 420. Its total was exactly 0, and its bill was empty, with exit 0.

**Cause.** `TimestampParser.inZone` took the moment nearer to the record's timestamp, however far both were.

**Fix.** The time is illegal if the record is stamped further from both moments than half the clocks' step. Such events are then invalid, so totals are flagged and bills refused past the `tolerance`.

**Cost.** An event of the second hour that comes over half an hour late used to be placed rightly, and may now be invalid.

**What is left.** An event of the first hour that is stamped 30 to 90 minutes after its time is the same record as one of the second, and is taken for that.

**Test.** `OtherProducersTest.aLocalTimeThatOccursTwiceIsIllegalInARecordThatIsFarFromBoth`. The test before it had a record 90 minutes after the second moment, which is now 30.
