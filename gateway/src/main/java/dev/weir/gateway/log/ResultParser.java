package dev.weir.gateway.log;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.engine.kafka.Json;
import dev.weir.gateway.store.Bound;
import dev.weir.gateway.store.Group;
import dev.weir.gateway.store.Result;
import dev.weir.gateway.store.Rows;
import dev.weir.gateway.store.Summary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns the committed records of one shard's partition into results, a transaction at a time. A
 * shard has one writer at a time, so its transactions never interleave. Owned by one thread.
 */
public final class ResultParser {

  private static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  private record Uncommitted(Summary summary, Rows rows, long offset) {}

  private final Job job;
  private final Groups groups;
  private final Map<String, Query> queries = new HashMap<>();
  private final Map<String, Rows.Builder> rowsByQuery = new HashMap<>();
  private final List<Uncommitted> uncommitted = new ArrayList<>();
  private long lastTornOffset = -1;

  // The record being read, whose fields may come in any order.
  private final Map<String, String> group = new HashMap<>();
  private final Map<String, Bound> measures = new HashMap<>();
  private final List<String> reasons = new ArrayList<>();

  public ResultParser(Job job, Groups groups) {
    this.job = job;
    this.groups = groups;
    job.queries().forEach(query -> queries.put(query.name(), query));
  }

  /** Reads one record. Kinds, queries and fields that this job does not know are passed over. */
  public void read(byte[] buffer, int start, int length, long offset) throws IOException {
    String kind = "";
    Query query = null;
    group.clear();
    measures.clear();
    reasons.clear();
    try (JsonParser in = JSON.createParser(buffer, start, length)) {
      in.nextToken();
      for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
        in.nextToken();
        switch (name) {
          case "kind" -> kind = in.getText();
          case "query" -> query = queries.get(in.getText());
          case "group" -> readGroup(in);
          case "measures" -> readMeasures(in);
          case "reasons" -> readReasons(in);
          default -> in.skipChildren();
        }
      }
    }
    if (query != null && kind.equals("row")) {
      addRow(query);
    } else if (query != null && kind.equals("window")) {
      endWindow(
          Json.read(Arrays.copyOfRange(buffer, start, start + length), Summary.class), offset);
    }
  }

  /** Gives the results read since the last call, which the log committed at a time. */
  public List<Result> commit(long committedMs) {
    List<Result> results =
        uncommitted.stream()
            .map(result -> new Result(result.summary, result.rows, result.offset, committedMs))
            .toList();
    uncommitted.clear();
    return results;
  }

  /** Forgets rows whose window record never came, so that they cannot join the next window. */
  void endTransaction() {
    rowsByQuery.clear();
  }

  /** Whether every record read so far has been given out in a result. */
  boolean isIdle() {
    return uncommitted.isEmpty() && rowsByQuery.isEmpty();
  }

  /** The offset of the last result left out because reading began among its rows, or -1. */
  long lastTornOffset() {
    return lastTornOffset;
  }

  private void addRow(Query query) {
    String[] values = new String[query.groupBy().size()];
    for (int position = 0; position < values.length; position++) {
      Field field = job.fields().get(query.groupBy().get(position));
      values[position] = group.get(field.name());
    }
    List<Bound> bounds = new ArrayList<>(query.measures().size());
    for (Measure measure : query.measures()) {
      bounds.add(measures.getOrDefault(measure.name(), Bound.UNDEFINED));
    }
    Rows.Builder rows = rowsByQuery.computeIfAbsent(query.name(), name -> new Rows.Builder());
    Group fresh = new Group(values);
    Group shared = groups.share(fresh);
    rows.add(shared == null ? fresh : shared, bounds, reasons);
    if (shared == null) {
      rows.own(fresh);
    }
  }

  private void endWindow(Summary summary, long offset) {
    Rows.Builder builder = rowsByQuery.remove(summary.query());
    Rows rows = (builder == null ? new Rows.Builder() : builder).build();
    if (rows.size() == summary.rows()) {
      uncommitted.add(new Uncommitted(summary, rows, offset));
    } else {
      lastTornOffset = offset;
    }
  }

  private void readGroup(JsonParser in) throws IOException {
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      in.nextToken();
      group.put(name, in.getValueAsString());
    }
  }

  private void readMeasures(JsonParser in) throws IOException {
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      in.nextToken();
      measures.put(name, readBound(in));
    }
  }

  private static Bound readBound(JsonParser in) throws IOException {
    double estimate = Double.NaN;
    double low = Double.NaN;
    double high = Double.POSITIVE_INFINITY;
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      if (in.nextToken() != JsonToken.VALUE_NULL) {
        switch (name) {
          case "estimate" -> estimate = in.getDoubleValue();
          case "low" -> low = in.getDoubleValue();
          case "high" -> high = in.getDoubleValue();
          default -> in.skipChildren();
        }
      }
    }
    return new Bound(estimate, low, high);
  }

  private void readReasons(JsonParser in) throws IOException {
    for (String reason = in.nextTextValue(); reason != null; reason = in.nextTextValue()) {
      reasons.add(reason);
    }
  }
}
