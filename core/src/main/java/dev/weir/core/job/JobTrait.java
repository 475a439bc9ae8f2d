package dev.weir.core.job;

/**
 * A way in which a stored version of a job differs from what its text gives as a new file. No file
 * can ask for one. A version has them so that it keeps its meaning, and its records open.
 */
public enum JobTrait {
  /** An event is valid for all queries or for none. */
  ONE_VALIDITY,
  /**
   * A value is read only in its strictest spelling, and a key as it is. A path enters no array,
   * JSON has no framing, and a tombstone is an invalid event.
   */
  STRICT_VALUES,
  /** A table's CSV is read as it is, with nothing put right. */
  LITERAL_CSV,
  /** Text is counted in UTF-16 units, and months and times are reckoned as by Calcite. */
  CALCITE_FUNCTIONS,
  /** A substring of a negative length fails, and is not null. */
  FAILING_LENGTHS,
  /** A view may use a later one that has the name of a source. */
  VIEWS_HIDE_SOURCES,
  /** If the queries have no field in common, all groups are in one shard. */
  UNSPANNED_GROUPS,
  /** A variance has a single sum of squares. */
  ONE_SUM_OF_SQUARES,
  /** Its text is accepted though it is misleading. */
  UNCHECKED,
  /** A summed quotient is rounded in each event, and a filtered sum of a constant is a count. */
  ROUNDED_SUMS,

  // The rest say what its stored records may be like.

  /** They may lack the header with the job's id. */
  UNNAMED_RECORDS,
  /** So may those of its composers. */
  UNNAMED_COMPOSER_RECORDS,
  /** The bounds of a composed query's groups may tell of other groups. */
  BOUNDS_MIX_GROUPS,
  /** A crowded pane is only flagged as inaccurate. */
  UNSTATED_CROWDING,
  /** No node recorded what the input lost. */
  UNWATCHED_INPUT,
  /** Results count tombstones as events, and do not say which groups had unused ones. */
  UNUSED_IN_TOTAL,
  /** With {@code each}, results count an invalid record as one event, whatever items it had. */
  UNWEIGHED_RECORDS
}
