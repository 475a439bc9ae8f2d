package dev.weir.core.exchange;

/**
 * What is usual in one of a run's columns, which decides how it is sent. Any numbers come back
 * exactly whatever the role, but unusual ones take more bytes.
 *
 * @param largest for a sum, its plain column with the largest addend
 */
public record ColumnRole(Kind kind, int largest) {
  public static final ColumnRole PLAIN = new ColumnRole(Kind.PLAIN, -1);
  public static final ColumnRole COUNT = new ColumnRole(Kind.COUNT, -1);
  public static final ColumnRole LABEL = new ColumnRole(Kind.LABEL, -1);

  /** How a column is sent. */
  public enum Kind {
    PLAIN,
    /** 0 or 1 in a cell of one event. The rest is its {@linkplain Excesses excess}. */
    COUNT,
    /** Equal to its largest addend in a cell of one event. The rest is its excess. */
    SUM,
    /** It has few values, which may lie far apart. A run has at most one such column. */
    LABEL
  }

  public static ColumnRole sumWithLargestIn(int column) {
    return new ColumnRole(Kind.SUM, column);
  }

  boolean hasExcess() {
    return kind == Kind.COUNT || kind == Kind.SUM;
  }
}
