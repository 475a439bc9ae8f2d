package dev.weir.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Field;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.ShardRows;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.store.CoverageAudit;
import dev.weir.gateway.totals.CumulativeSeries;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Results as JSON, with the names and meanings that they have on the results topic. */
final class JsonFormat {

  private static final SerializedString ESTIMATE = new SerializedString("estimate");
  private static final SerializedString LOW = new SerializedString("low");
  private static final SerializedString HIGH = new SerializedString("high");

  private JsonFormat() {}

  static ChunkedBody window(
      ChunkedBody body, WindowResult window, AuthorizedGroupFilter selection) {
    return window(body, window, selection, selection::rowsOf);
  }

  private static ChunkedBody window(
      ChunkedBody body,
      WindowResult window,
      AuthorizedGroupFilter selection,
      Function<ShardResult, int[]> rowsOf) {
    List<String> names = window.query().columns().stream().map(ResultColumn::name).toList();
    boolean late = window.late();
    body.then(
        out -> {
          out.writeStartObject();
          heading(out, window, late, selection);
          out.writeArrayFieldStart("rows");
        });
    for (ShardResult result : window.shards()) {
      ShardRows rows = result.rows();
      int[] picked = rowsOf.apply(result);
      body.then(
          picked.length,
          (out, index) -> {
            int row = picked[index];
            out.writeStartObject();
            group(out, selection.fields(), rows.group(row));
            measures(out, names, measure -> window.bound(result, row, measure));
            if (rows.isUncertain(row)) {
              out.writeBooleanField("uncertain", true);
            }
            out.writeStringField("basis", name(window.basis(result, row)));
            marks(out, window.reasons(result, row), late);
            out.writeEndObject();
          });
    }
    return body.then(JsonFormat::endList);
  }

  static ChunkedBody history(
      HistoryPage page, RequestedWindowRange range, long missing, AuthorizedGroupFilter selection) {
    ChunkedBody body =
        ChunkedBody.json(
            out -> {
              out.writeStartObject();
              range(out, selection.query(), range);
              out.writeNumberField("missing_windows", missing);
              next(out, page.next());
              out.writeArrayFieldStart("windows");
            });
    page.windows().forEach(window -> window(body, window, selection, page::rowsOf));
    return body.then(JsonFormat::endList);
  }

  /** The totals of each step of a range. */
  static ChunkedBody steps(
      Query query,
      RequestedWindowRange range,
      List<TotalsResponse> steps,
      Optional<PageCursor> next) {
    ChunkedBody body =
        ChunkedBody.json(
            out -> {
              out.writeStartObject();
              range(out, query, range);
              out.writeNumberField(
                  "missing_windows",
                  steps.stream().mapToLong(step -> step.counts().missing()).sum());
              next(out, next);
              out.writeArrayFieldStart("windows");
              out.writeEndArray();
              out.writeArrayFieldStart("steps");
            });
    steps.forEach(step -> totals(body, step));
    return body.then(JsonFormat::endList);
  }

  static ChunkedBody totals(ChunkedBody body, TotalsResponse totals) {
    return body.then(
            out -> {
              out.writeStartObject();
              range(out, totals.query(), totals.range());
              out.writeBooleanField("clipped_by_change", totals.clippedByChange());
              out.writeBooleanField("uncertain_cut", totals.uncertainCut());
              staleness(out, totals.staleness());
              counts(out, totals.counts(), totals.unused());
              out.writeNumberField("confidence", totals.query().stated().confidence());
              out.writeNumberField("groups", totals.groups());
              next(out, totals.next());
              out.writeArrayFieldStart("rows");
            })
        .then(
            totals.rows().size(),
            (out, index) ->
                totalRow(
                    out, totals.by(), totals.measures(), totals.rows().get(index), totals.counts()))
        .then(JsonFormat::endList);
  }

  static void totalRow(
      JsonGenerator out,
      List<Field> by,
      List<String> measures,
      GroupTotal total,
      WindowCountsByCertainty counts)
      throws IOException {
    out.writeStartObject();
    group(out, by, total.group());
    total(out, measures, total, counts);
    out.writeEndObject();
  }

  /** The members that every tab's summary of one period has in common. */
  static void summaryHeading(
      JsonGenerator out,
      Query query,
      RequestedWindowRange range,
      boolean clippedByChange,
      WindowCountsByCertainty counts,
      ShownUnusedEvents unused,
      Optional<CoverageAudit> audit,
      Optional<Long> exactByMs)
      throws IOException {
    range(out, query, range);
    out.writeBooleanField("clipped_by_change", clippedByChange);
    counts(out, counts, unused);
    out.writeNumberField("confidence", query.stated().confidence());
    out.writeFieldName("exact_by");
    out.writeNumber(exactByMs.map(String::valueOf).orElse("null"));
    if (audit.isPresent()) {
      out.writeFieldName("audit");
      audit(out, query, range, audit.get());
    }
  }

  static ChunkedBody cumulative(
      Query query,
      RequestedWindowRange range,
      boolean clippedByChange,
      Staleness staleness,
      long stepMs,
      List<String> measures,
      ShownUnusedEvents unused,
      List<CumulativeSeries.Point> points) {
    return ChunkedBody.json(
            out -> {
              out.writeStartObject();
              range(out, query, range);
              out.writeBooleanField("clipped_by_change", clippedByChange);
              staleness(out, staleness);
              counts(out, points.get(points.size() - 1).counts(), unused);
              out.writeNumberField("confidence", query.stated().confidence());
              out.writeNumberField("step_ms", stepMs);
              out.writeArrayFieldStart("points");
            })
        .then(
            points.size(),
            (out, index) -> {
              CumulativeSeries.Point point = points.get(index);
              out.writeStartObject();
              out.writeNumberField("to", point.toMs());
              total(out, measures, point.total(), point.counts());
              out.writeEndObject();
            })
        .then(JsonFormat::endList);
  }

  static ChunkedBody audit(Query query, RequestedWindowRange range, CoverageAudit audit) {
    return ChunkedBody.json(out -> audit(out, query, range, audit));
  }

  private static void audit(
      JsonGenerator out, Query query, RequestedWindowRange range, CoverageAudit audit)
      throws IOException {
    out.writeStartObject();
    range(out, query, range);
    out.writeNumberField("confidence", query.stated().confidence());
    out.writeNumberField("windows", audit.windows());
    score(out, audit.overall());
    out.writeObjectFieldStart("by_basis");
    for (var basis : audit.byBasis().entrySet()) {
      out.writeObjectFieldStart(name(basis.getKey()));
      score(out, basis.getValue());
      out.writeEndObject();
    }
    out.writeEndObject();
    scores(out, "by_measure", audit.byMeasure());
    scores(out, "recent", audit.recent());
    out.writeEndObject();
  }

  private static void scores(
      JsonGenerator out,
      String name,
      Map<String, Map<CoverageAudit.Slice, CoverageAudit.Score>> byMeasure)
      throws IOException {
    out.writeObjectFieldStart(name);
    for (var measure : byMeasure.entrySet()) {
      out.writeObjectFieldStart(measure.getKey());
      for (var slice : measure.getValue().entrySet()) {
        out.writeObjectFieldStart(slice.getKey().name().toLowerCase(Locale.ROOT));
        score(out, slice.getValue());
        out.writeEndObject();
      }
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  private static void score(JsonGenerator out, CoverageAudit.Score score) throws IOException {
    out.writeFieldName("checked");
    out.writeNumber(digits(score.checked()));
    out.writeFieldName("held");
    out.writeNumber(digits(score.held()));
    out.writeFieldName("share");
    out.writeNumber(digits(score.share()));
    out.writeBooleanField("alarm", score.alarm());
  }

  static void next(JsonGenerator out, Optional<PageCursor> next) throws IOException {
    if (next.isPresent()) {
      out.writeStringField("next", next.get().text());
    }
  }

  static void staleness(JsonGenerator out, Staleness staleness) throws IOException {
    out.writeBooleanField("stale", staleness.isStale());
    out.writeNumberField("stale_ms", staleness.ms());
    silentSources(out, staleness);
    if (!staleness.regions().isEmpty()) {
      strings(out, "stale_regions", staleness.regions());
    }
  }

  static void silentSources(JsonGenerator out, Staleness staleness) throws IOException {
    if (!staleness.sources().isEmpty()) {
      strings(out, "stale_sources", staleness.sources());
    }
  }

  private static void counts(
      JsonGenerator out, WindowCountsByCertainty counts, ShownUnusedEvents unused)
      throws IOException {
    out.writeNumberField("windows", counts.all());
    out.writeNumberField("exact_windows", counts.exact());
    out.writeNumberField("recounted_windows", counts.recounted());
    out.writeNumberField("estimated_windows", counts.estimated());
    out.writeNumberField("open_windows", counts.open());
    out.writeNumberField("missing_windows", counts.missing());
    out.writeNumberField("uncounted_windows", counts.uncounted());
    out.writeNumberField("late_windows", counts.late());
    out.writeNumberField("events_invalid", unused.counts().invalid());
    out.writeNumberField("events_late", unused.counts().late());
    out.writeNumberField("events_wild", unused.counts().wild());
    out.writeBooleanField("past_tolerance", unused.pastTolerance());
  }

  /** All of a total but its group. */
  private static void total(
      JsonGenerator out, List<String> measures, GroupTotal total, WindowCountsByCertainty counts)
      throws IOException {
    measures(out, measures, total.bounds()::get);
    if (!total.pace().isEmpty()) {
      out.writeObjectFieldStart("pace");
      for (var measure : total.pace().entrySet()) {
        out.writeFieldName(measure.getKey());
        out.writeNumber(digits(measure.getValue()));
      }
      out.writeEndObject();
    }
    out.writeStringField("basis", name(total.basis()));
    marks(out, total.reasons(), counts.late() > 0);
    out.writeBooleanField("invalid_input_seen", total.sawInvalidInput());
  }

  static String name(Basis basis) {
    return basis.name().toLowerCase(Locale.ROOT);
  }

  private static void heading(
      JsonGenerator out, WindowResult window, boolean late, AuthorizedGroupFilter selection)
      throws IOException {
    boolean operator = selection.access().operator();
    out.writeStringField("query", window.query().name());
    out.writeNumberField("window_start", window.startMs());
    out.writeNumberField("window_end", window.endMs());
    out.writeNumberField("committed_at", window.committedMs());
    out.writeNumberField("confidence", window.query().stated().confidence());
    marks(out, window.reasons(), late);
    if (window.shards().stream().anyMatch(result -> result.location().recount())) {
      out.writeBooleanField("recounted", true);
    }
    if (window.cutBy().isPresent()) {
      out.writeStringField("cut_by", window.cutBy().get());
    }
    if (operator) {
      out.writeNumberField("events", window.sum(result -> result.summary().events()));
    }
    if (operator && window.query().isInEventTime()) {
      out.writeNumberField("events_late", window.sum(result -> result.summary().eventsLate()));
      out.writeNumberField("events_wild", window.sum(result -> result.summary().eventsWild()));
      long error = window.sum(result -> result.summary().eventsLateError());
      if (error > 0) {
        out.writeNumberField("events_late_error", error);
      }
    }
    GroupFilter reader = window.breakdown() ? selection.filter() : GroupFilter.ALL;
    out.writeObjectFieldStart("unlisted");
    for (ResultColumn measure : window.query().columns()) {
      if (measure.isAdditive()) {
        out.writeObjectFieldStart(measure.name());
        double least = reader.disclose(window.leastUnlisted(measure.name()));
        number(out, LOW, digits(Math.max(Bound.NO_LOW, least)));
        number(out, HIGH, digits(reader.disclose(window.unlisted(measure.name()))));
        out.writeEndObject();
      }
    }
    out.writeEndObject();
  }

  private static void range(JsonGenerator out, Query query, RequestedWindowRange range)
      throws IOException {
    out.writeStringField("query", query.name());
    out.writeNumberField("from", range.fromMs());
    out.writeNumberField("to", range.toMs());
    out.writeBooleanField("clipped", range.clipped());
  }

  static void group(JsonGenerator out, List<Field> fields, GroupKeyValues group)
      throws IOException {
    out.writeObjectFieldStart("group");
    for (int position = 0; position < fields.size(); position++) {
      String value = group.value(position);
      out.writeFieldName(fields.get(position).name());
      if (value != null && !fields.get(position).isText()) {
        out.writeRawValue(value);
      } else {
        out.writeString(value);
      }
    }
    out.writeEndObject();
  }

  private static void measures(
      JsonGenerator out, List<String> names, IntFunction<ServedBound> bounds) throws IOException {
    out.writeObjectFieldStart("measures");
    for (int measure = 0; measure < names.size(); measure++) {
      ServedBound bound = bounds.apply(measure);
      out.writeObjectFieldStart(names.get(measure));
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

  static String digits(double value) {
    if (!Double.isFinite(value)) {
      return "null";
    }
    boolean whole = value == Math.rint(value) && Math.abs(value) < 0x1p63;
    return whole ? Long.toString((long) value) : NumberOutput.toString(value, true);
  }

  static void endList(JsonGenerator out) throws IOException {
    out.writeEndArray();
    out.writeEndObject();
  }
}
