package dev.weir.lab.flink;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Serializable;
import java.util.List;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.types.Row;

/**
 * Publishes the rows of an {@link ExampleSqlJob}. Its SQL does not count the events that it filters
 * out, so the counts in a {@code window} record are all 0.
 */
final class SqlResultPublisher extends TransactionalResultSink<Row> {

  /** What a query's results are called, and how long after a window's end it closes. */
  record Shape(String query, String group, List<String> measures, long latenessMs)
      implements Serializable {}

  private static final long serialVersionUID = 1;

  private final Shape shape;

  SqlResultPublisher(String bootstrap, String topic, Shape shape) {
    super(bootstrap, topic, shape.latenessMs());
    this.shape = shape;
  }

  @Override
  void sendAll(TimeWindow window, Iterable<Row> rows, boolean late) {

    int count = 0;
    for (Row row : rows) {
      count++;
      ObjectNode json = start("row", shape.query(), window, late, 0).put("basis", "exact");
      json.putObject("group").put(shape.group(), row.<String>getFieldAs(shape.group()));
      for (String measure : shape.measures()) {
        long value = row.getFieldAs(measure);
        ObjectNode bound = json.withObjectProperty("measures").putObject(measure);
        bound.put("estimate", value).put("low", value).put("high", value);
      }
      send(json.toString());
    }
    ObjectNode summary = start("window", shape.query(), window, late, 0);
    summary.put("events_late", 0).put("events_wild", 0);
    send(summarize(summary, count, 0, 0, shape.measures()).toString());
  }
}
