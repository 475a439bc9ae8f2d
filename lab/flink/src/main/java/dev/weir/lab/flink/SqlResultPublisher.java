package dev.weir.lab.flink;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Serializable;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.types.Row;

/**
 * Publishes the rows of an {@link ExampleSqlJob}. Its SQL does not count the events that it filters
 * out, so the counts in a {@code window} record are all 0.
 */
final class SqlResultPublisher extends TransactionalResultSink<Row> {

  /** What a query's results are called. Its rows are those in which its first sum is not null. */
  record Shape(
      String query, double confidence, List<String> groups, List<String> sums, List<String> others)
      implements Serializable {}

  private static final long serialVersionUID = 1;

  private final Shape[] shapes;

  SqlResultPublisher(String bootstrap, String topic, long latenessMs, List<Shape> shapes) {
    super(bootstrap, topic, latenessMs);
    this.shapes = shapes.toArray(Shape[]::new);
  }

  @Override
  void sendAll(TimeWindow window, Iterable<Row> rows, boolean late) {

    for (Shape shape : shapes) {
      sendAll(shape, window, rows, late);
    }
  }

  private void sendAll(Shape shape, TimeWindow window, Iterable<Row> rows, boolean late) {
    int count = 0;
    for (Row row : rows) {
      if (row.getField(shape.sums().get(0)) == null) {
        continue;
      }
      count++;
      ObjectNode json = start("row", shape.query(), window, late, 0).put("basis", "exact");
      json.put("confidence", shape.confidence());
      ObjectNode group = json.putObject("group");
      shape.groups().forEach(field -> group.put(field, row.<String>getFieldAs(field)));
      for (String measure :
          Stream.concat(shape.sums().stream(), shape.others().stream()).toList()) {
        BigDecimal value = new BigDecimal(String.valueOf(row.getField(measure)));
        ObjectNode bound = json.withObjectProperty("measures").putObject(measure);
        bound.put("estimate", value).put("low", value).put("high", value);
      }
      send(json.toString());
    }
    ObjectNode summary = start("window", shape.query(), window, late, 0);
    summary.put("confidence", shape.confidence()).put("events_late", 0).put("events_wild", 0);
    send(summarize(summary, count, 0, 0, shape.sums()).toString());
  }
}
