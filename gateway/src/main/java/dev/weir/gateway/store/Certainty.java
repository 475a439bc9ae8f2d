package dev.weir.gateway.store;

/** How well one shard's sums for a window are known, from best to worst. */
enum Certainty {
  EXACT,
  ESTIMATED,
  /** Input is missing, so the upper bounds are worst cases, or there are none. */
  OPEN
}
