# A recount can be refused during a split (QUORUM-3)

Found by `lab/promises/check split-arrival`, which passed one run of four. It is open.

**How it showed.** The other runs had a refused recount, once with "cannot be read on from offset -1". No answer was wrong. The cause is not known.
