package dev.weir.query.sql;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Respells the few parts of Flink's dialect that JSqlParser cannot read. */
final class FlinkSyntaxRewriter {

  /**
   * A string, a quoted name or a comment. Each pattern passes over these, and captures the rest.
   */
  private static final String LITERAL = "'[^']*+'|\"[^\"]*+\"|`[^`]*+`|--.*+|/\\*(?s:.*?)\\*/|";

  private static final Pattern LITERALS = Pattern.compile(LITERAL);

  /**
   * Words that change nothing. TABLE only marks a named argument. Weir gives one final result in
   * any case. A lookup table changes only with its job, so there is one version to choose from.
   */
  private static final Pattern NEEDLESS =
      Pattern.compile(
          LITERAL
              + "(?i)((?<==>)\\s*+TABLE\\b"
              + "|\\bEMIT\\s+(?:FINAL|ON\\s+WINDOW\\s+CLOSE)\\b"
              + "|\\bFOR\\s+SYSTEM_TIME\\s+AS\\s+OF\\s+"
              + "(?:[\\w$.]|`[^`]*+`|\"[^\"]*+\")++(?:\\s*+\\(\\s*+\\))?)");

  /** Everyday names that are keywords only in other dialects. */
  private static final Pattern FOREIGN_KEYWORDS =
      Pattern.compile(
          LITERAL
              + "(?i)(?<![\\w@$])(absent|csv|errors|excludes|file|final|force|import|includes|long"
              + "|output|returns|sample|script|settings|short|statement|verify)(?![\\w@$(])");

  /** The parser takes two empty lines for the end of a statement. */
  private static final Pattern EMPTY_LINE = Pattern.compile(LITERAL + "(\\n)(?=\\n)");

  /** The library's visitors fail if TRIM names no character. */
  private static final Pattern TRIM_OF_SPACES =
      Pattern.compile(
          LITERAL + "(?i)(\\bTRIM\\s*+\\(\\s*+(?:(?:BOTH|LEADING|TRAILING)\\s++)?)(?=FROM\\b)");

  /** The E before a string that has a backslash. JSqlParser would pass over it. */
  private static final Pattern PREFIXED_STRING =
      Pattern.compile(LITERAL + "(?i)(?<![\\w@$])(E)(?=(?:'[^'\\\\]*+')*+'[^'\\\\]*+\\\\)");

  private static final Pattern TABLESAMPLE =
      Pattern.compile(LITERAL + "(?i)(\\bTABLESAMPLE\\s*\\w*\\s*\\()");
  private static final Pattern SESSION = Pattern.compile("(?i)\\bSESSION(_WINDOW)?\\s*\\(");
  private static final Pattern GROUPING_SETS = Pattern.compile("(?i)\\bGROUPING\\s+SETS\\b");
  private static final Pattern OTHER_WINDOW =
      Pattern.compile("(?i)\\bWINDOW\\s*(\\(|TUMBLING\\b|HOPPING\\b)");

  private FlinkSyntaxRewriter() {}

  static String respell(String sql) {
    String shorter = replace(NEEDLESS, sql, words -> words.replaceAll("\\S", " "));
    String spaced = replace(EMPTY_LINE, shorter, lineEnd -> lineEnd + " ");
    String trimmed = replace(TRIM_OF_SPACES, spaced, start -> start + "' ' ");
    return replace(FOREIGN_KEYWORDS, trimmed, name -> '`' + name + '`');
  }

  /** Such a string would be taken as if it had no prefix, so that E'\x61' would not be 'a'. */
  static void refusePrefixedStrings(String sql) {
    if (PREFIXED_STRING.matcher(sql).results().anyMatch(found -> found.group(1) != null)) {
      throw new SqlException(
          "Weir reads no escapes in a string, as in E'...'",
          "Remove the prefix, and write the characters themselves.");
    }
  }

  /** After a table function, JSqlParser reads this clause and forgets it. */
  static void refuseSample(String sql) {
    if (TABLESAMPLE.matcher(sql).results().anyMatch(found -> found.group(1) != null)) {
      throw new SqlException("Weir chooses its own samples", "Remove TABLESAMPLE.");
    }
  }

  static List<String> lineComments(String sql) {
    return LITERALS
        .matcher(sql)
        .results()
        .map(MatchResult::group)
        .filter(found -> found.startsWith("--"))
        .toList();
  }

  private static String replace(Pattern pattern, String sql, UnaryOperator<String> spelling) {
    return pattern
        .matcher(sql)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1) == null ? match.group() : spelling.apply(match.group())));
  }

  /** For SQL that does not parse: throws a better reason than its syntax, if it shows one. */
  static void explainFailure(String sql) {
    if (SESSION.matcher(sql).find()) {
      throw WindowCall.sessionsAreRefused();
    }
    if (GROUPING_SETS.matcher(sql).find()) {
      throw GroupByFields.oneGroupingOnly();
    }
    if (OTHER_WINDOW.matcher(sql).find()) {
      throw otherDialect();
    }
  }

  static SqlException otherDialect() {
    return new SqlException(
        "that window is in ksqlDB's or Spark's dialect, and Weir's is Flink's",
        "Write GROUP BY TUMBLE(time, size) or HOP(time, slide, size), with each length as in"
            + " INTERVAL '10' SECOND. ksqlDB's time is record_time.");
  }
}
