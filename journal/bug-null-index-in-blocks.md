# Polars cannot open a block with a null group (BLOCKS-1)

Found by an independent trial of clients and connectors. It is open, and has no test yet.

**How it showed.** With a text group field that is null in some rows, Polars 1.44.2 refused the dictionary key -1, in two runs of two. pyarrow read the same blocks.

**Cause,** by reading. `ArrowBody` leaves the index -1 under a null.
