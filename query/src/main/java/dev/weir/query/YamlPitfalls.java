package dev.weir.query;

import dev.weir.core.job.SetupException;
import dev.weir.query.sql.SqlQuery;
import java.io.StringReader;
import java.util.List;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.events.AliasEvent;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.ScalarEvent;

/** Refuses valid YAML that would be read as something else than its author meant. */
final class YamlPitfalls {

  /** One digit means the same in either base. */
  private static final Pattern OCTAL = Pattern.compile("[-+]?0[0_]*+[1-7]_*+[0-7][0-7_]*+");

  private YamlPitfalls() {}

  /** The text must be well formed. */
  static void check(String yaml) {
    String previous = "";
    for (Event event : new Yaml().parse(new StringReader(yaml))) {
      if (event instanceof AliasEvent alias) {
        throw wrong(
            event, "the alias *" + alias.getAnchor() + " is not supported. Write the value out.");
      }
      if (event instanceof ScalarEvent scalar) {
        if (scalar.isPlain() && OCTAL.matcher(scalar.getValue()).matches()) {
          throw wrong(
              event,
              "YAML reads "
                  + scalar.getValue()
                  + " as octal. Remove the leading zeros, or quote it if it is text.");
        }
        if (previous.equals("sql") && scalar.getScalarStyle() != ScalarStyle.LITERAL) {
          checkComments(scalar, yaml);
        }
      }
      previous = event instanceof ScalarEvent scalar ? scalar.getValue() : "";
    }
  }

  /** YAML joins lines, after which a comment that ran to the end of one takes in the next. */
  private static void checkComments(ScalarEvent sql, String yaml) {
    int first = sql.getStartMark().getLine();
    List<String> lines =
        yaml.lines().limit(sql.getEndMark().getLine() + 1L).skip(first).map(String::strip).toList();
    List<String> comments = SqlQuery.lineComments(sql.getValue());
    for (int i = 0; i + 1 < lines.size(); i++) {
      int dashes = lines.get(i).lastIndexOf("--");
      String next = lines.get(i + 1);
      if (dashes >= 0 && !next.isEmpty() && !next.startsWith("--")) {
        String joined = lines.get(i).substring(dashes) + " " + next.charAt(0);
        if (comments.stream().anyMatch(comment -> comment.contains(joined))) {
          throw wrong(
              sql,
              "YAML joins the lines of this SQL, so a -- comment hides the rest. Write `sql: |`, or use /* */.");
        }
      }
    }
  }

  private static SetupException wrong(Event where, String problemAndFix) {
    return new SetupException(
        "In the job file, at line " + (where.getStartMark().getLine() + 1) + ": " + problemAndFix);
  }
}
