package dev.weir.core.format;

/**
 * What a job's records have from some format on. A version of a job keeps the format in which it
 * began, so that its nodes can be replaced one at a time.
 */
public enum FormatFeature {
  /** The job may have more than one version. */
  VERSIONS(2),

  /** Long windows are added up from panes. */
  PANES(2),

  /** A claim has a version and a checksum, where it was a node's bare name. */
  SEALED_CLAIMS(2),

  /** A variance has several sums of squares, and misleading job files are refused. */
  CHECKED_JOB_FILES(3),

  /** A window's record carries a copy of its shard's ledger. */
  LEDGER_IN_RESULTS(3),

  /** Each record of a version's own topics names that version. */
  JOB_IDS(3),

  /** A shard's transactional ids have the same coordinator in every version. */
  ONE_COORDINATOR(3),

  /** Each query judges an event by its own fields, and any plain spelling of a value is read. */
  VALIDITY_BY_QUERY(4),

  /** Composed results are written under an id that has the coordinator of shard 0. */
  COMPOSER_BESIDE_SHARD(4),

  /** A lagging reader lends ranges of offsets, and reports and plans name them. */
  LENT_RANGES(4),

  /** A result says roughly when its late events happened. */
  LATE_TIMES(4),

  /** Rows are published in blocks of columns too. */
  BLOCKS(4),

  /** Each record of the composers' ledger and snapshots names the job. */
  COMPOSERS_JOB_ID(4),

  /** The job topic numbers the partitions of several sources. */
  SEVERAL_SOURCES(4),

  /** One row of a table's history can make all others unknown. */
  LOSS_OF_EVERY_ROW(5),

  /** Partials and results count tombstones, and say which groups had unused events. */
  UNUSED_BY_GROUP(5),

  /** A composer's snapshot says with how much room its panes were added. */
  ROOMS_IN_SNAPSHOTS(5),

  /** A quotient by a constant is summed unrounded, and a filtered constant as any other value. */
  UNROUNDED_SUMS(5);

  private final int firstFormat;

  FormatFeature(int firstFormat) {
    this.firstFormat = firstFormat;
  }

  public int firstFormat() {
    return firstFormat;
  }

  public boolean isIn(int format) {
    return format >= firstFormat;
  }
}
