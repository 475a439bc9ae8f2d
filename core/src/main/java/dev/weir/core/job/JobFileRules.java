package dev.weir.core.job;

import dev.weir.core.format.FormatFeature;

/**
 * By which rules a job's text is read. Nodes store only that text, so whatever changes the job that
 * it gives, or refuses it, must leave the stored versions as they were: a default, a hidden field
 * or a new check. Such a change adds a value here, with a new format of the job.
 */
public enum JobFileRules {
  /** A variance has one sum of squares, and some misleading files and expressions are accepted. */
  UP_TO_FORMAT_2,
  /**
   * An event is valid for all queries or for none, and a value is read only in its strictest
   * spelling. An expression may have a constant which fails, a field may have another type than its
   * member in the schema, and a string may have escapes.
   */
  STORED_FORMAT_3,
  /**
   * A summed quotient may be rounded in each event, and a filtered sum of a constant is a count.
   * Its stored sums are in those units. A few more misleading files are accepted.
   */
  STORED_FORMAT_4,
  /** Format 5, and every new file. */
  CURRENT;

  public static JobFileRules ofFormat(int format) {
    if (FormatFeature.UNROUNDED_SUMS.isIn(format)) {
      return CURRENT;
    }
    if (FormatFeature.VALIDITY_BY_QUERY.isIn(format)) {
      return STORED_FORMAT_4;
    }
    return FormatFeature.CHECKED_JOB_FILES.isIn(format) ? STORED_FORMAT_3 : UP_TO_FORMAT_2;
  }

  /**
   * Whether nodes that know only format 3 may share the job, and its events are read as by them.
   */
  public boolean isBeforeFormat4() {
    return compareTo(STORED_FORMAT_4) < 0;
  }

  /** See {@link FormatFeature#ROOMS_IN_SNAPSHOTS}. */
  public boolean savesRooms() {
    return compareTo(ofFormat(FormatFeature.ROOMS_IN_SNAPSHOTS.firstFormat())) >= 0;
  }

  /** See {@link FormatFeature#UNUSED_BY_GROUP}. */
  public boolean countsUnusedByGroup() {
    return compareTo(ofFormat(FormatFeature.UNUSED_BY_GROUP.firstFormat())) >= 0;
  }
}
