# Large escaped texts filled the heap (QUERY-9)

**How it showed.** 72 events of 16 MB, each with one escape, ended a node with 12 reader threads (`query/escaped_text_memory`).

**Cause.** Each field of each thread kept, for ever, a buffer twice as long as the longest text that it had unescaped or computed.

**Fix.** `TextBuffer` keeps at most 64 KiB, and gives a longer text an array of its own. An `Event` lets go of a text when
the field becomes null.

A job with three expressions over one such text still ran out of memory, since every thread made its copies at once, and kept
some until its next event. So did an Avro job with no expression. A process now computes the fields of one event of over 1 MiB at a
time, or decodes it if it is binary (`LargeEvents`), and no decoder keeps its strings.

**Cost.** One allocation for each escaped or computed text of over 64 KiB. Such large events are then limited to one core. A job that
groups by many texts computed from one huge field, or that lengthens it with `REPLACE`, can still fill a small heap, and so can a bill
whose groups have names of megabytes.

**Tests.** `JsonDecoderTest.roomForAHugeEscapedTextIsNotKept`, `LargeEventTest`.
