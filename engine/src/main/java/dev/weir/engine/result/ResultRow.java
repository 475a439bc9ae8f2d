package dev.weir.engine.result;

import dev.weir.core.estimate.Bound;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A row of any query, as it was published, with its fields and measures in their order.
 *
 * @param uncertain whether it may or may not pass HAVING, or be in the top N
 */
public record ResultRow(
    String query,
    long startMs,
    long endMs,
    int shard,
    boolean late,
    Map<String, GroupValue> group,
    Map<String, Bound> measures,
    List<String> reasons,
    boolean uncertain)
    implements ResultRecord {

  /**
   * A group field's value.
   *
   * @param text a string, or any other value as it is written
   */
  public record GroupValue(String text, boolean isNumber) {}

  static Optional<ResultRow> parse(byte[] record) {
    var reader = new ResultRecordReader(List.of(), List.of());
    Map<String, GroupValue> group = new LinkedHashMap<>();
    Map<String, Bound> measures = new LinkedHashMap<>();
    List<ResultRow> rows = new ArrayList<>();
    reader.collectOtherNames(group::putIfAbsent, measures::putIfAbsent);
    var handler =
        new ResultRecordReader.Handler() {
          @Override
          public void widenedRow(String query) {
            row(query);
          }

          @Override
          public void row(String query) {
            rows.add(reader.row(query, group, measures));
          }
        };
    try {
      if (record != null) {
        reader.read(record, 0, record.length, handler);
      }
      return rows.stream().findFirst().filter(row -> row.startMs != ResultRecordReader.ABSENT);
    } catch (IOException junk) {
      return Optional.empty();
    }
  }
}
