package dev.weir.query.sql;

import dev.weir.core.job.Field;
import dev.weir.query.table.FollowedTable;
import java.util.List;
import java.util.Optional;

/**
 * A table whose rows are part of the job, or else come from a topic.
 *
 * @param rows each has a value for each column: text, a {@code Long} of units, or null
 */
public record LookupTable(
    String name, List<Field> columns, List<List<Object>> rows, Optional<FollowedTable> followed) {

  List<String> columnNames() {
    return columns.stream().map(Field::name).toList();
  }

  /** One column's value in each row. */
  List<Object> valuesOf(int column) {
    return rows.stream().map(row -> row.get(column)).toList();
  }
}
