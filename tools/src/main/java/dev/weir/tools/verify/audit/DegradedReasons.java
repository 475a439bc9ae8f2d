package dev.weir.tools.verify.audit;

import java.util.Set;

/** Why a result may be degraded, as the contract spells it. */
final class DegradedReasons {

  static final String ACCURACY = "accuracy";
  static final String MISSING_INPUT = "missing_input";
  static final String INVALID_INPUT = "invalid_input";
  static final String MISREAD = "misread";
  static final String UNCERTAIN_CUT = "uncertain_cut";
  static final String LATE_INPUT = "late_input";
  static final String TOO_MANY_GROUPS = "too_many_groups";
  static final String UNCONFIRMED_SCHEMA = "unconfirmed_schema";
  static final Set<String> ALL =
      Set.of(
          LATE_INPUT,
          UNCERTAIN_CUT,
          ACCURACY,
          MISSING_INPUT,
          INVALID_INPUT,
          TOO_MANY_GROUPS,
          MISREAD,
          UNCONFIRMED_SCHEMA);

  private DegradedReasons() {}
}
