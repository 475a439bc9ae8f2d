# Large escaped texts filled the heap (QUERY-9)

**How it showed.** 72 events of 16 MB, each with one escape, ended a node with 12 reader threads (`query/escaped_text_memory`).

**Cause.** Each field of each thread kept, for ever, a buffer twice as long as the longest text that it had unescaped or computed.

**Fix.** `TextBuffer` keeps at most 64 KiB, and gives a longer text an array of its own. An `Event` lets go of a text when
the field becomes null.

**Cost.** One allocation for each escaped or computed text of over 64 KiB.

**Test.** `JsonDecoderTest.roomForAHugeEscapedTextIsNotKept`.
