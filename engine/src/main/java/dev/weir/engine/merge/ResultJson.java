package dev.weir.engine.merge;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Writes a result as the records of the results topic: each query's rows, then its window. */
public final class ResultJson {

  /** Jackson's own way of writing doubles gives the same digits on every JDK. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build()
          .setRootValueSeparator(null);

  private final Job job;
  private final int shards;
  private final Result result;
  private final JsonGenerator json;

  private ResultJson(Job job, int shards, Result result, JsonGenerator json) {
    this.job = job;
    this.shards = shards;
    this.result = result;
    this.json = json;
  }

  /**
   * The records, in the order of publishing.
   *
   * @param late for each query, whether its answer is marked late
   */
  public static List<byte[]> records(Job job, int shards, Result result, List<Boolean> late) {
    List<byte[]> records = new ArrayList<>();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      ResultJson writer = new ResultJson(job, shards, result, json);
      for (int query = 0; query < result.answers().size(); query++) {
        Result.Answer answer = result.answers().get(query);
        for (int row = 0; row <= answer.rows().size(); row++) {
          if (row < answer.rows().size()) {
            writer.row(answer.query(), answer.rows().get(row), late.get(query));
          } else {
            writer.window(answer, late.get(query));
          }
          json.flush();
          records.add(bytes.toByteArray());
          bytes.reset();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return records;
  }

  private void row(Query query, Result.Row row, boolean late) throws IOException {
    begin("row", query);
    json.writeObjectFieldStart("group");
    for (int i = 0; i < row.group().size(); i++) {
      Field field = job.fields().get(query.groupBy().get(i));
      String value = row.group().get(i);
      json.writeFieldName(field.name());
      if (value != null && field.type() == Field.Type.INTEGER) {
        json.writeNumber(value);
      } else {
        json.writeString(value);
      }
    }
    json.writeEndObject();
    json.writeObjectFieldStart("measures");
    for (int i = 0; i < row.measures().size(); i++) {
      Bound bound = row.measures().get(i);
      json.writeObjectFieldStart(query.measures().get(i).name());
      number("estimate", bound.estimate());
      number("low", bound.low());
      number("high", bound.high());
      json.writeEndObject();
    }
    json.writeEndObject();
    end(query, row.reasons(), late);
  }

  private void window(Result.Answer answer, boolean late) throws IOException {
    boolean first = result.shard() == 0;
    begin("window", answer.query());
    json.writeNumberField("shards", shards);
    json.writeNumberField("rows", answer.rows().size());
    json.writeNumberField("events", first ? result.events() : 0);
    json.writeNumberField("events_decoded", first ? result.eventsDecoded() : 0);
    json.writeNumberField("events_unopened", result.eventsUnopened());
    number(
        "events_missing",
        result.eventsMissing().isPresent()
            ? (double) result.eventsMissing().getAsLong()
            : Double.NaN);
    json.writeNumberField("events_invalid", result.eventsInvalid());
    json.writeObjectFieldStart("unlisted");
    for (var measure : answer.unlisted().entrySet()) {
      json.writeObjectFieldStart(measure.getKey());
      number("low", 0);
      Result.Unlisted most = measure.getValue();
      number("high", most.together());
      if (most.each() < most.together()) {
        number("each", most.each());
      }
      json.writeEndObject();
    }
    json.writeEndObject();
    end(answer.query(), answer.reasons(), late);
  }

  private void begin(String kind, Query query) throws IOException {
    json.writeStartObject();
    json.writeStringField("kind", kind);
    json.writeStringField("query", query.name());
    json.writeNumberField("window_start", result.windowMs());
    json.writeNumberField("window_end", result.windowMs() + job.windowMs());
    json.writeNumberField("shard", result.shard());
  }

  private void end(Query query, Set<Result.Reason> reasons, boolean late) throws IOException {
    json.writeNumberField("confidence", query.confidence());
    json.writeBooleanField("degraded", !reasons.isEmpty());
    json.writeArrayFieldStart("reasons");
    for (Result.Reason reason : reasons) {
      json.writeString(reason.name().toLowerCase(Locale.ROOT));
    }
    json.writeEndArray();
    json.writeBooleanField("late", late);
    json.writeEndObject();
  }

  /** Whole numbers have no fraction, and what is undefined or unbounded is null. */
  private void number(String name, double value) throws IOException {
    json.writeFieldName(name);
    if (!Double.isFinite(value)) {
      json.writeNull();
    } else if (value == Math.rint(value) && value < 0x1p62) {
      json.writeNumber((long) value);
    } else {
      json.writeNumber(value);
    }
  }
}
