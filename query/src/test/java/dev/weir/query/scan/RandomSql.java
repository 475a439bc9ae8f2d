package dev.weir.query.scan;

import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Random expressions over the fields of {@link Orders}, in Flink's dialect and in DuckDB's. In a
 * form, #i is any integer, #d a decimal, #s text, #b a boolean and #t a timestamp. What follows ==>
 * is DuckDB's way to say it, where that differs, with #1, #2 and #3 for the operands in turn.
 */
final class RandomSql {

  record Sql(String weir, String duck) {}

  private static final Map<Character, List<String>> LEAVES =
      Map.of(
          'i', List.of("qty", "qty", "value", "delta", "3", "(-2)"),
          'd', List.of("price", "price", "rate", "1.5"),
          's', List.of("url", "url", "o.site", "\"user\"", "'é/b'"),
          'b', List.of("paid", "gift", "(qty > 4)", "(price <= 20.005)", "(site IN ('a', 'ü'))"),
          't', List.of("seen", "seen", "shipped", "TIMESTAMP '2027-01-01 12:30:00'"));

  private static final String INTEGERS =
      """
      (#i + #i)
      (#i - #i)
      (#i * qty)
      (- #i)
      (#i / NULLIF(#i, 0)) ==> (#1 // NULLIF(#2, 0))
      (#i % 7)
      MOD(#i, 5)
      ABS(#i)
      SIGN(#i) ==> SIGN(#1)::BIGINT
      GREATEST(#i, #i) ==> (CASE WHEN #1 >= #2 THEN #1 WHEN #1 < #2 THEN #2 END)
      LEAST(#i, #i) ==> (CASE WHEN #1 <= #2 THEN #1 WHEN #1 > #2 THEN #2 END)
      COALESCE(#i, #i)
      IFNULL(#i, 0)
      IF(#b, #i, #i)
      (CASE WHEN #b THEN #i END)
      (CASE WHEN HOUR(seen) > 5 THEN HOUR(#t) END)
      (CASE #s WHEN 'a' THEN 1 WHEN 'ü' THEN #i ELSE 0 END)
      CAST(#d AS BIGINT) ==> TRUNC(#1)::BIGINT
      TRY_CAST(REGEXP_REPLACE(#s, '[/?=.]', 'x') AS BIGINT) ==> TRY_CAST(REGEXP_REPLACE(#1, '[/?=.]', 'x', 'g') AS BIGINT)
      CAST(FLOOR(SQRT(ABS(#i))) AS BIGINT)
      CAST(ROUND(POWER(#i % 9, 2)) AS BIGINT)
      CAST(FLOOR(10 * LN(ABS(#i) + 2) + LOG10(qty + 20) + EXP(qty)) AS BIGINT)
      CAST(FLOOR(LOG10(POWER(10, qty))) AS BIGINT)
      POSITION(#s IN #s)
      EXTRACT(MILLISECOND FROM #t) ==> (EXTRACT(MILLISECOND FROM #1) % 1000)
      CHAR_LENGTH(#s) ==> LENGTH(#1)
      POSITION('/' IN #s)
      INSTR(#s, '/')
      CHARACTER_LENGTH(#s) ==> LENGTH(#1)
      EXTRACT(HOUR FROM #t)
      YEAR(#t)
      QUARTER(#t)
      MONTH(#t)
      WEEK(#t)
      DAYOFYEAR(#t)
      DAYOFMONTH(#t)
      DAYOFWEEK(#t) ==> (DAYOFWEEK(#1) + 1)
      HOUR(#t)
      MINUTE(#t)
      SECOND(#t)
      TIMESTAMPDIFF(HOUR, #t, #t) ==> DATE_SUB('hour', #1, #2)""";

  private static final String DECIMALS =
      """
      (#d + #d)
      (#d - #i) ==> (#1 - (#2)::INTEGER)
      (#d * qty) ==> (#1 * qty::TINYINT)
      CAST(#d * rate AS DECIMAL(18, 3))
      CAST(#i AS DECIMAL(18, 1))
      CAST(#d / 8 AS DECIMAL(18, 2)) ==> CAST(#1 * 0.125 AS DECIMAL(18, 2))
      CAST(CAST(#d AS STRING) AS DECIMAL(18, 3))
      ROUND(#d, 1)
      TRUNCATE(#d, 1) ==> TRUNC(#1, 1)
      FLOOR(#d)
      CEIL(#d)
      ABS(#d)
      COALESCE(#d, #i)
      (CASE WHEN #b THEN #d ELSE #d END)""";

  private static final String TEXTS =
      """
      UPPER(#s)
      LOWER(#s)
      REVERSE(#s)
      (#s || #s)
      CONCAT(#s, '-', #s) ==> (#1 || '-' || #2)
      TRIM(#s)
      TRIM(LEADING '/' FROM #s)
      LTRIM(#s)
      RTRIM(#s)
      SUBSTRING(#s FROM 2 FOR 3)
      SUBSTR(#s, 3)
      SUBSTR(#s, 0, 3) ==> SUBSTR(#1, 1, 3)
      SUBSTR(#s, -1)
      TRIM(BOTH #s FROM #s)
      LEFT(#s, 2)
      RIGHT(#s, 2)
      REPLACE(#s, 'a', 'xy')
      MD5(#s)
      SHA256(#s)
      SPLIT_INDEX(#s, '/', 1) ==> STRING_SPLIT(#1, '/')[2]
      REGEXP_EXTRACT(#s, 'id=(\\d+)', 1) ==> NULLIF(REGEXP_EXTRACT(#1, 'id=(\\d+)', 1), '')
      REGEXP_EXTRACT(#s, '[a-z]+') ==> NULLIF(REGEXP_EXTRACT(#1, '[a-z]+'), '')
      REGEXP_REPLACE(#s, '\\d+', '$N') ==> REGEXP_REPLACE(#1, '\\d+', '$N', 'g')
      CAST(#i AS VARCHAR)
      CAST(CAST(#t AS DATE) AS VARCHAR)
      DATE_FORMAT(#t, 'yyyy-MM-dd HH:mm') ==> STRFTIME(#1, '%Y-%m-%d %H:%M')
      COALESCE(#s, 'none')
      NULLIF(#s, 'a')
      (CASE WHEN #b THEN 'low' WHEN #b THEN 'middle' ELSE #s END)
      (CASE WHEN #b THEN 'no' ELSE 'certainly' END)""";

  private static final String BOOLEANS =
      """
      (#b AND #b)
      (#b OR #b)
      (NOT #b)
      (#b IS NOT TRUE)
      (#i < #i)
      (#i = #d)
      (#d >= #d)
      (#i BETWEEN #i AND 6)
      (#i IN (1, 2, 3))
      (#i NOT IN (1, #i))
      (#i IS DISTINCT FROM #i)
      (#s < #s)
      (#s <> 'a')
      (#s IS NULL)
      (#s LIKE '%a_b%')
      (#s NOT LIKE '/%')
      (#s LIKE '%/%/%a%b')
      (#s NOT ILIKE '_%B%')
      (#s ILIKE '%A%')
      REGEXP(#s, '^/[ab]/') ==> REGEXP_MATCHES(#1, '^/[ab]/')
      (#t > #t)
      (CASE WHEN #b THEN #i > 2 ELSE #b END)""";

  private static final String TIMESTAMPS =
      """
      (#t + INTERVAL '90' MINUTE)
      (#t - INTERVAL '1' MONTH)
      TIMESTAMPADD(DAY, 3, #t) ==> (#1 + INTERVAL 3 DAY)
      FLOOR(#t TO HOUR) ==> DATE_TRUNC('hour', #1)::TIMESTAMP
      FLOOR(#t TO MONTH) ==> DATE_TRUNC('month', #1)::TIMESTAMP
      COALESCE(#t, #t)""";

  static final Map<Character, List<String>> FORMS =
      Map.of(
          'i', INTEGERS.lines().toList(),
          'd', DECIMALS.lines().toList(),
          's', TEXTS.lines().toList(),
          'b', BOOLEANS.lines().toList(),
          't', TIMESTAMPS.lines().toList());

  private final Random random;

  RandomSql(Random random) {
    this.random = random;
  }

  /** An expression of a type, with forms nested no deeper than this. */
  Sql any(char type, int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      String leaf = pick(LEAVES.get(type));
      return new Sql(leaf, leaf);
    }
    return fill(pick(FORMS.get(type)), depth - 1);
  }

  /** A form with random operands. */
  Sql fill(String form, int depth) {
    String[] dialects = form.split(" ==> ", -1);
    String[] pieces = dialects[0].split("#", -1);
    StringBuilder weir = new StringBuilder(pieces[0]);
    StringBuilder same = new StringBuilder(pieces[0]);
    String other = dialects[dialects.length - 1];
    for (int i = 1; i < pieces.length; i++) {
      Sql operand = any(pieces[i].charAt(0), depth);
      weir.append(operand.weir).append(pieces[i].substring(1));
      same.append(operand.duck).append(pieces[i].substring(1));
      other = other.replace("#" + i, operand.duck);
    }
    return new Sql(weir.toString(), dialects.length == 1 ? same.toString() : other);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
