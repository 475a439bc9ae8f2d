package dev.weir.tools.traffic;

/** A legal way to write an event that misleads anything short of a parser. */
public enum MisleadingEncoding {
  NONE,
  /** A nested object has the job's fields too, with other values. */
  NESTED_DECOY,
  /** A string holds JSON that has the job's fields. */
  QUOTED_DECOY,
  /** The cost is given twice. The last counts. */
  REPEATED_NAME,
  /** The cost's name has an escape in it, and a nested decoy's does not. */
  ESCAPED_NAME,
  /** The campaign has an escape in it. */
  ESCAPED_VALUE,
  /** There is white space around the cost. */
  SPACED,
  /** The value names another region than the key, which is the authority. */
  CONTRADICTS_KEY
}
