# Totals by replicate sums

## The problem

Bots act on a campaign's total, and its bound was 3.6 to 9 times what its errors needed, so a bot left a tenth of a small budget unspent (BOUNDS-13). Eight regions added linearly, which costs 2.7 times.
So did a twentieth of every arm, which costs 2.2 times over an hour.

## The options

| Option | Result |
|---|---|
| Add groups in squares | Right on plain traffic, but 71% held when batches belong to one campaign |
| Limit the covariance by each group's variance beyond that of independent events | Not built. Groups that get one event each from the same request have no excess, and yet the same errors |
| One number for each row: its share of its campaign's variance | Not built. It would need no room in a gateway, but a campaign's regions are in different shards, and no merger sees them all. It would also serve only one way of grouping |
| 32 replicates as floats, each with every block | In a prototype an hour went from ±1.64% to ±0.26%, and batches held 96.7%. It takes 128 bytes for each sum of a row, and 32 additions for each block |
| **16 replicates as digits, each block in one of them** | Below. It takes 8 bytes, and one addition |

The standard error already gives the replicates' length, so a row needs only their direction. Nine levels add about 2% of noise to a variance. Sixteen digits of 0 to 8 stay under 2^53, so they travel as one more double
wherever a standard error does, JSON included. A gateway keeps their sums apart from the rest, and only for quarter hours that have any. If they are lost anywhere, groups add linearly as before.

Sixteen replicates estimate a variance only to about 35%. So a total takes the larger of that estimate, raised by a tenth, and the sum of its rows' variances. That gives up the gain on a total of everything, whose groups' errors cancel.

**Phantoms** had added linearly over groups too. They now go together as far as the errors do.

**The twentieth** was for bias, and skipping has none. It stays only for rows whose error is mostly from decoding, and a merger says so by giving those no replicates. If every decoded event was worth its size, decoding's arm is all phantom, and is no longer
stated as standard error.

## Measured

`./weir simulate campaign-totals` takes rows through JSON into a gateway's store. With a fifth read and decodes sampled, the first run gave these, over 6 and 60 windows:

| Traffic | Held | Width over what 95% need |
|---|---|---|
| Hashed keys | 98.9, 99.2% | 1.25, 1.39 |
| Spread keys | 98.5, 99.2% | 1.20, 1.34 |
| Three batches in ten are one campaign's | 98.3, 99.2% | 1.29, 1.16 |
| One in 200 is | 97.7, 97.6% | 1.17, 1.23 |
| Spikes of whole campaigns | 99.3, 99.2% | 1.36, 1.30 |
| Rare dear events | 99.9, 100% | 1.81, 1.41 |
| Long runs | 100, 100% | 3.51, 2.67 |

## Left alone

Composed windows have no standard error, so their totals gain nothing. Nor do breakdowns, signed sums or event time, whose rows add as worst cases.
