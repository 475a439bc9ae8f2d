# `TO_TIMESTAMP` read `BST` in the wrong zone

An independent test found it, in the outside case `british_summer_time`, and suspected the same of `Pacific/Easter`.

**How it showed.** `2026-07-10 15:00 BST` under `yyyy-MM-dd HH:mm z` was not 14:00 UTC, and nothing warned of it.

**Cause.** Several zones share the name, and the JDK picks one. In a trial on JDK 17, it gave Bougainville for `BST`, and Abidjan for `IST`.
`TimeFormat.zoneNamedIn` also found the name of standard time, `EAST`, in the region `Pacific/Easter`.

**Fix.** `BST` is +01:00, and `IST` is India's +05:30, unless the text also has an offset. A text that has a region's id goes by that region's rules.

**Cost.** One more search of a text that is read with a zone's name. It was not timed. Earlier results keep the times that they were given.

**Test.** Rows for these names in `TimeFormatTest`.
