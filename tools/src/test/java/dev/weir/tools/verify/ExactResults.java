package dev.weir.tools.verify;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.ArrayList;
import java.util.List;

/** The results that a perfect engine would publish for one query, for tests to spoil. */
public final class ExactResults {

  private final Job job;
  private final Query query;
  private final int shards;

  public ExactResults(Job job, int shards) {
    this(job, job.queries().get(0), shards);
  }

  public ExactResults(Job job, Query query, int shards) {
    this.job = job;
    this.query = query;
    this.shards = shards;
  }

  /** A shard's rows, and then its window record. */
  public List<ObjectNode> shard(long startMs, int shard, WindowTruth truth) {
    List<ObjectNode> records = new ArrayList<>();
    truth.groups(query).entrySet().stream()
        .filter(group -> Math.floorMod(group.getKey().hashCode(), shards) == shard)
        .forEach(group -> records.add(row(startMs, shard, group.getKey(), group.getValue())));
    long invalid = shard == 0 ? truth.invalid(query) : 0;
    long events = shard == 0 ? truth.events() : 0;
    ObjectNode closing =
        heading("window", startMs, shard)
            .put("shards", shards)
            .put("rows", records.size())
            .put("events", events)
            .put("events_decoded", events)
            .put("events_missing", 0)
            .put("events_invalid", invalid);
    query.measures().stream()
        .filter(measure -> measure.denominator().isEmpty())
        .forEach(m -> closing.withObject("/unlisted/" + m.name()).put("low", 0).put("high", 0));
    if (invalid > 0) {
      flag(closing, "invalid_input");
    }
    records.add(closing);
    return records;
  }

  public static ObjectNode flag(ObjectNode record, String reason) {
    record.put("degraded", true).withArray("reasons").add(reason);
    return record;
  }

  private ObjectNode row(long startMs, int shard, List<String> group, ExactGroupTotals totals) {
    ObjectNode row = heading("row", startMs, shard);
    for (int i = 0; i < group.size(); i++) {
      row.withObject("/group").put(job.fields().get(query.groupBy().get(i)).name(), group.get(i));
    }
    for (int i = 0; i < query.measures().size(); i++) {
      Double value = Double.isNaN(totals.value(query, i)) ? null : totals.value(query, i);
      row.withObject("/measures/" + query.measures().get(i).name())
          .put("estimate", value)
          .put("low", value)
          .put("high", value);
    }
    return row;
  }

  private ObjectNode heading(String kind, long startMs, int shard) {
    ObjectNode record = JsonNodeFactory.instance.objectNode();
    record.putArray("reasons");
    return record
        .put("kind", kind)
        .put("query", query.name())
        .put("window_start", startMs)
        .put("window_end", startMs + job.windowLengthMs())
        .put("shard", shard)
        .put("confidence", query.confidence())
        .put("degraded", false)
        .put("late", false);
  }
}
