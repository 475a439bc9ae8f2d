package dev.weir.core.job;

/**
 * Something in a query that earlier builds took to mean another thing, or could get wrong. Their
 * results of such a query are not believed.
 */
public enum Misreading {
  UNION_GROUP("text that a UNION ALL computes for a group", false),
  VIEW_NAME("a view with the name of a source or of another view", false),
  QUALIFIED_NAME("a nested or qualified name that may mean two columns", false),
  SUBSECOND_DIFFERENCE("a TIMESTAMPDIFF in less than seconds", false),
  NULL_NUMBER("a null_if whose number is also a legal value", false),
  EMPTY_WRAPPER("an optional Protobuf StringValue", false),
  TESTED_FAILURE("IS NULL of an expression that may fail", false),
  SPLIT_CHARACTER("a REGEXP_REPLACE that may split an emoji", false),
  UNTAKEN_GROUP("a REGEXP_EXTRACT of a group that is repeated {0} times", false),
  WRONG_ROW("the rows of a followed table", false),
  UNSENT_COLUMN("Debezium's mark in a followed table, or late events whose row was deleted", false),
  DEFAULT_AS_ID("a Protobuf event that has no id, as a copy", false),
  CASE_OF_TIME("a TO_TIMESTAMP of a name in another case, such as MAR or pm", false),
  REGISTERED_SCHEMA("events with a schema from a registry", false),
  JSON_IN_TEXT("an optional field whose path may meet JSON in text", false),
  UNCERTAIN_CUT("where windows by arrival begin and end", false),
  REPEATED_HOUR("local times in the hour that occurs twice", false),
  ALIAS_BEFORE_JOIN("an ANTI JOIN, as an inner one", false),
  PATTERN_WITH_GAPS("a TO_TIMESTAMP whose pattern lacks or drops a part", false),
  QUOTIENT("a quotient that is rounded in each event", true),
  WHOLE_QUOTIENT("a quotient of whole constants beside an aggregate", true),
  LOOSE_NAME("a name that SQL does not allow there", true),
  TYPED_NULL("a NULL that gives a column of a UNION ALL its scale", true),
  CONSTANT_SUM("a filtered SUM of a constant", true),
  IGNORED_VIEW("a view that is joined or defined twice", true),
  TABLE_NUMBER("a table whose CSV has an unclear number or time", true),
  FAULTY_PATTERN("a TO_TIMESTAMP whose pattern does not make a time", true),
  /** Only for one window: see {@link Job#withMisreadPanes}. */
  PANES("some of the window's events", true);

  private final String words;
  private final boolean isInFormat;

  Misreading(String words, boolean isInFormat) {
    this.words = words;
    this.isInFormat = isInFormat;
  }

  /** Whether it comes of a {@link JobTrait}, so that this build has it too. */
  public boolean isInFormat() {
    return isInFormat;
  }

  @Override
  public String toString() {
    return words;
  }
}
