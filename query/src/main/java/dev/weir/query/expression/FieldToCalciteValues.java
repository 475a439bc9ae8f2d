package dev.weir.query.expression;

import java.math.BigDecimal;

/** Turns a field's units, which may be null, into what Calcite expects. Generated code calls it. */
public final class FieldToCalciteValues {

  private FieldToCalciteValues() {}

  public static BigDecimal decimal(Object units, int scale) {
    return units == null ? null : BigDecimal.valueOf((Long) units, scale);
  }

  public static Boolean truth(Object units) {
    return units == null ? null : Boolean.valueOf((Long) units != 0);
  }
}
