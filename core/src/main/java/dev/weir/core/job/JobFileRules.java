package dev.weir.core.job;

/**
 * By which rules a job's text is read. Nodes store only that text, so whatever changes the job that
 * it gives, or refuses it, must leave the stored versions as they were: a default, a hidden field
 * or a new check. Such a change adds a value here, with a new format of the job.
 */
public enum JobFileRules {
  /** A variance has one sum of squares, and some misleading files and expressions are accepted. */
  UP_TO_FORMAT_2,
  /**
   * As a new file is read, except that an expression may have a constant which fails, a field may
   * have another type than its member in the schema, and a string may have escapes.
   */
  STORED_FORMAT_3,
  CURRENT;

  public static JobFileRules ofFormat(int format) {
    return format <= 2 ? UP_TO_FORMAT_2 : STORED_FORMAT_3;
  }
}
