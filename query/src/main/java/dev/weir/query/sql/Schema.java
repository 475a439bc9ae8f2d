package dev.weir.query.sql;

import dev.weir.core.job.Field;
import java.util.List;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.schema.Column;

/** The one table that a job's SQL can see: its topic, with its fields as columns. */
public record Schema(String topic, List<Field> fields) {

  /** The reserved name of the log's clock: the time at which a broker saved an event. */
  public static final String LOG_TIME = "log_time";

  public List<String> names() {
    return fields.stream().map(Field::name).toList();
  }

  /** What to tell someone who used a name that is not declared. */
  public String noSuchField(String name) {
    return "no field '" + name + "' is declared under `fields`. " + Spelling.hint(name, names());
  }

  /** The index of the field that an expression names. */
  int indexOf(Expression expression) {
    if (!(Syntax.unwrap(expression) instanceof Column column)) {
      throw new SqlException(
          "`" + expression + "` is not a field",
          "Name a field here; to use a computed value, have the producer write it.");
    }
    String name = Syntax.unquote(column.toString());
    int index = names().indexOf(name);
    if (index < 0) {
      throw new SqlException(noSuchField(name));
    }
    return index;
  }
}
