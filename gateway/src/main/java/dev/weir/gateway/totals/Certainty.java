package dev.weir.gateway.totals;

/** How well one shard's sums for a window are known, from best to worst. */
public enum Certainty {
  EXACT,
  ESTIMATED,
  /** Input is missing, so the upper bounds rest on an allowance or a worst case, or are open. */
  OPEN
}
