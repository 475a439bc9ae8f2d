package dev.weir.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.weir.core.job.Field;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.gateway.store.Bound;
import dev.weir.gateway.store.Group;
import dev.weir.gateway.store.Result;
import dev.weir.gateway.store.Rows;
import dev.weir.gateway.store.Total;
import dev.weir.gateway.store.Window;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;

/** Results as JSON, with the names and meanings that they have on the results topic. */
final class JsonFormat {

  private static final SerializedString ESTIMATE = new SerializedString("estimate");
  private static final SerializedString LOW = new SerializedString("low");
  private static final SerializedString HIGH = new SerializedString("high");

  private JsonFormat() {}

  static Body window(Body body, Window window, Selection selection) {
    Query query = window.query();
    boolean late = window.late();
    body.then(
        out -> {
          out.writeStartObject();
          heading(out, window, late, selection.access().operator());
          out.writeArrayFieldStart("rows");
        });
    for (Result result : window.shards()) {
      Rows rows = result.rows();
      int[] picked = rows.select(selection.filter());
      body.then(
          picked.length,
          (out, index) -> {
            int row = picked[index];
            out.writeStartObject();
            group(out, selection.fields(), rows.group(row));
            measures(out, query.measures(), measure -> rows.bound(row, measure));
            marks(out, rows.reasons(row), late);
            out.writeEndObject();
          });
    }
    return body.then(JsonFormat::endList);
  }

  static Body history(List<Window> windows, Range range, long missing, Selection selection) {
    Body body =
        Body.json(
            out -> {
              out.writeStartObject();
              range(out, selection.query(), range, missing);
              out.writeArrayFieldStart("windows");
            });
    windows.forEach(window -> window(body, window, selection));
    return body.then(JsonFormat::endList);
  }

  static Body totals(Totals totals) {
    return Body.json(
            out -> {
              out.writeStartObject();
              range(out, totals.query(), totals.range(), totals.missingWindows());
              out.writeNumberField("windows", totals.windows());
              out.writeNumberField("late_windows", totals.lateWindows());
              out.writeNumberField("confidence", totals.query().confidence());
              out.writeNumberField("groups", totals.groups());
              out.writeArrayFieldStart("rows");
            })
        .then(
            totals.rows().size(),
            (out, index) -> {
              Total total = totals.rows().get(index);
              out.writeStartObject();
              group(out, totals.by(), total.group());
              measures(out, totals.measures(), total.bounds()::get);
              marks(out, total.reasons(), totals.lateWindows() > 0);
              out.writeEndObject();
            })
        .then(JsonFormat::endList);
  }

  private static void heading(JsonGenerator out, Window window, boolean late, boolean operator)
      throws IOException {
    out.writeStringField("query", window.query().name());
    out.writeNumberField("window_start", window.startMs());
    out.writeNumberField("window_end", window.endMs());
    out.writeNumberField("committed_at", window.committedMs());
    out.writeNumberField("confidence", window.query().confidence());
    marks(out, window.reasons(), late);
    if (operator) {
      out.writeNumberField("events", window.sum(result -> result.summary().events()));
    }
    out.writeObjectFieldStart("unlisted");
    for (Measure measure : window.query().measures()) {
      if (measure.denominator().isEmpty()) {
        out.writeObjectFieldStart(measure.name());
        number(out, LOW, "0");
        number(out, HIGH, digits(window.unlisted(measure.name())));
        out.writeEndObject();
      }
    }
    out.writeEndObject();
  }

  private static void range(JsonGenerator out, Query query, Range range, long missingWindows)
      throws IOException {
    out.writeStringField("query", query.name());
    out.writeNumberField("from", range.fromMs());
    out.writeNumberField("to", range.toMs());
    out.writeBooleanField("clipped", range.clipped());
    out.writeNumberField("missing_windows", missingWindows);
  }

  private static void group(JsonGenerator out, List<Field> fields, Group group) throws IOException {
    out.writeObjectFieldStart("group");
    for (int position = 0; position < fields.size(); position++) {
      String value = group.value(position);
      out.writeFieldName(fields.get(position).name());
      if (value != null && fields.get(position).type() == Field.Type.INTEGER) {
        out.writeNumber(Long.parseLong(value));
      } else {
        out.writeString(value);
      }
    }
    out.writeEndObject();
  }

  private static void measures(JsonGenerator out, List<Measure> measures, IntFunction<Bound> bounds)
      throws IOException {
    out.writeObjectFieldStart("measures");
    for (int measure = 0; measure < measures.size(); measure++) {
      Bound bound = bounds.apply(measure);
      out.writeObjectFieldStart(measures.get(measure).name());
      String estimate = digits(bound.estimate());
      number(out, ESTIMATE, estimate);
      number(out, LOW, bound.low() == bound.estimate() ? estimate : digits(bound.low()));
      number(out, HIGH, bound.high() == bound.estimate() ? estimate : digits(bound.high()));
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  private static void marks(JsonGenerator out, List<String> reasons, boolean late)
      throws IOException {
    out.writeBooleanField("degraded", !reasons.isEmpty());
    strings(out, "reasons", reasons);
    out.writeBooleanField("late", late);
  }

  static void strings(JsonGenerator out, String name, List<String> values) throws IOException {
    out.writeArrayFieldStart(name);
    for (String value : values) {
      out.writeString(value);
    }
    out.writeEndArray();
  }

  private static void number(JsonGenerator out, SerializedString name, String digits)
      throws IOException {
    out.writeFieldName(name);
    out.writeNumber(digits);
  }

  private static String digits(double value) {
    if (!Double.isFinite(value)) {
      return "null";
    }
    boolean whole = value == Math.rint(value) && value < 0x1p63;
    return whole ? Long.toString((long) value) : NumberOutput.toString(value, true);
  }

  private static void endList(JsonGenerator out) throws IOException {
    out.writeEndArray();
    out.writeEndObject();
  }
}
