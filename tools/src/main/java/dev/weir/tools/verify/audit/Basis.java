package dev.weir.tools.verify.audit;

import java.util.Locale;

/** What a row says that its bounds rest on. */
enum Basis {
  EXACT,
  /** Every event was decoded, and only percentiles and distinct counts are inexact. */
  SKETCHED,
  /** Every event was seen, and a sample of them was decoded. */
  SAMPLED,
  /** Some events were never looked at. */
  EXTRAPOLATED,
  /** The row has no such field, as with another engine or an older version of Weir. */
  UNSTATED;

  /** As the contract spells it. */
  String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
