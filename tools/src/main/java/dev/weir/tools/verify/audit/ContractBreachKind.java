package dev.weir.tools.verify.audit;

/** Each way in which results can break the contract. */
public enum ContractBreachKind {
  NOTHING_CHECKED("No window could be checked."),
  MALFORMED("A record does not follow the result format."),
  NO_RESULT("A window that is due has no final result."),
  REPEATED_RESULT("A shard of a window was published more than once."),
  SHARDS("A result disagrees with the others about the shards."),
  ROW_COUNT("A shard has another number of rows than it says."),
  REPEATED_GROUP("A group has more than one row."),
  NOT_ATOMIC("A shard's rows did not become visible with its window record."),
  CONFIDENCE("A result states another confidence than its query's."),
  ESTIMATE_OUTSIDE_BOUND("An estimate is outside its own bound."),
  EXACT_IS_WRONG("An answer that claims to be exact is wrong."),
  EXTREME_OUTSIDE_BOUND("A MIN or MAX is outside its bound, which must never miss."),
  BASIS("A row's basis is 'exact', and one of its bounds is not."),
  COVERAGE("Bounds miss the truth more often than their confidence and chance allow."),
  UNLISTED("A group with no row is outside an exact unlisted bound."),
  WRONG_SELECTION(
      "An exact answer lacks a row that passes HAVING and top-N, or has one that does not."),

  EVENT_COUNT("A count of events does not agree with the log."),
  DEGRADED_FLAG("'degraded' and 'reasons' do not agree."),
  UNFLAGGED_WIDTH("A bound is wider than the target, and not flagged 'accuracy'."),
  MISSING_FLAG("'missing_input' and 'events_missing' do not agree."),
  TIGHT_OVER_MISSING(
      "A bound is within the target, and has no room for the input that is missing."),
  UNFLAGGED_LOSS("A window lacks events that the log acknowledged, and does not say so."),
  UNFLAGGED_STAMPS("Records have no broker's stamp, and no window that could hold them says so."),
  UNMARKED_CUT(
      "A window's edge was not the log's end at its boundary, and its result does not say so."),
  UNFLAGGED_INVALID("Invalid events were seen, and not flagged 'invalid_input'."),
  UNMARKED_LATE("A result was written after its deadline, and not marked late."),
  UNMARKED_ROW("A result is marked late, and one of its rows is not."),
  WRONG_RECOUNT("A recount is not exact, or not whole."),
  REPEATED_RECOUNT("A shard of a window was recounted more than once."),
  LOST_RECOUNT("A window that is due a recount has none."),
  WRONG_BILL("A total that weir recount prints is wrong."),
  REFUSED_BILL("weir recount refuses windows whose input is whole."),
  WRONG_TOTAL("A total that claims to be exact is wrong."),
  TOTALS_COVERAGE("Totals miss the truth more often than their confidence and chance allow."),
  LOST_EVENT("An event that the log acknowledged is gone or changed.");

  private final String meaning;

  ContractBreachKind(String meaning) {
    this.meaning = meaning;
  }

  public String meaning() {
    return meaning;
  }
}
