package dev.weir.gateway.budget;

import java.util.Locale;

/** Why a bot must not spend. A budget is safe if it has none. */
public enum HoldReason {
  /** The total's lower bound has reached the limit. */
  SPENT,
  /** Only its pace has, so a recount may free some. */
  MAYBE_SPENT,
  /** The period has not begun, so spend would not be counted. */
  NOT_STARTED,
  /** A window is overdue, or a source is silent. */
  STALE,
  /** The first of those causes. */
  OVERDUE,
  /** The second, which a bid may end. */
  SILENT_SOURCE,
  /** Another region's gateway did not answer. */
  SILENT_REGION,
  /** Another region's table lacks the row, or gives it another period. */
  REGIONS_DIFFER,
  /** The table's topic has not been read lately, so the limit may have been cut. */
  STALE_TABLE,
  /** A window of the period lacks an unknown number of events, or may for want of late ones. */
  UNCOUNTED_INPUT,
  /** The query began, or began afresh, with a change of the job during the period. */
  CLIPPED_BY_CHANGE,
  /** Totals do not reach back to the period's start. */
  TOO_OLD,
  /** The total needs more memory than this gateway has. */
  TOO_LARGE,
  /** The total has no pace for another reason, such as a change of its measure. */
  UNBOUNDED,
  /** The row's limit, zone or start is missing or illegal. */
  BAD_ROW,
  /** The row has left the table. Only a stream sends this. */
  REMOVED;

  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }
}
