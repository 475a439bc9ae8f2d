package dev.weir.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.store.CoverageAudit;
import dev.weir.gateway.store.GroupFilter;
import dev.weir.gateway.store.GroupTotal;
import dev.weir.gateway.store.RangeContributions;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.UnanswerableException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A period at one moment, from which each tab's {@code summary} event is made. All of an event's
 * figures come from the one span, so its parts add up to its total. Immutable.
 */
final class PeriodSummary {

  private static final int MOST_ROWS = 20;

  private final ResultStore store;
  private final Query query;
  private final RequestedWindowRange range;
  private final RangeContributions span;
  private final List<Field> fields;
  private final List<String> measures;
  private final long recounts;

  /** Empty if the period reaches further back than single windows are known. */
  private final Optional<CoverageAudit> audit;

  /** For a token that covers every value of the first group field. */
  private final Optional<byte[]> sharedLeaders;

  private final byte[] fullHeading;
  private final byte[] limitedHeading;

  /**
   * @param ranked the groups among which to find the largest for all tabs
   * @param last the same period a window ago, from which it takes what cannot have changed
   */
  PeriodSummary(
      ResultStore store,
      Query query,
      RequestedWindowRange range,
      Optional<GroupFilter> ranked,
      Optional<PeriodSummary> last,
      boolean alone) {
    this.store = store;
    this.query = query;
    this.range = range;
    Job job = store.jobOf(query);
    fields = AuthorizedGroupFilter.fields(job, query);
    recounts = store.recounts();
    span = store.totals().span(query, range.fromMs(), range.toMs()).forManyTotals();
    measures = span.rules().names();
    Optional<PeriodSummary> alike = last.filter(its -> its.recounts == recounts);
    sharedLeaders =
        alike
            .filter(its -> its.range.equals(range) && its.span.counts().equals(span.counts()))
            .flatMap(its -> its.sharedLeaders)
            .or(() -> ranked.map(filter -> leaders(filter, alone)));
    audit = alike.flatMap(its -> its.audit).or(this::freshAudit);
    fullHeading = heading(job, true);
    limitedHeading = heading(job, false);
  }

  private Optional<CoverageAudit> freshAudit() {
    try {
      return Optional.of(store.totals().audit(query, range.fromMs(), range.toMs()));
    } catch (UnanswerableException e) {
      if (e.why() != UnanswerableException.Why.FORGOTTEN) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private byte[] heading(Job job, boolean full) {
    return members(
        out ->
            JsonFormat.summaryHeading(
                out,
                query,
                range,
                span.counts(),
                ShownUnusedEvents.of(span.unusedSoFar(), job, full),
                audit.map(its -> full ? its : its.withoutAmounts()),
                store.exactByMs(span.counts(), range.toMs())));
  }

  /** The whole event. */
  ByteBuffer eventFor(DashboardSelection view, boolean alone) {
    var event = new ByteArrayOutputStream(8192);
    event.writeBytes("event: summary\ndata: {".getBytes(StandardCharsets.UTF_8));
    event.writeBytes(view.covered().access().readsEveryGroup() ? fullHeading : limitedHeading);
    event.write(',');
    event.writeBytes(own(view.picked().filter(), alone));
    event.write(',');
    event.writeBytes(sharedLeaders.orElseGet(() -> leaders(view.covered().filter(), alone)));
    event.writeBytes("}\n\n".getBytes(StandardCharsets.UTF_8));
    return ByteBuffer.wrap(event.toByteArray());
  }

  private byte[] own(GroupFilter picked, boolean alone) {
    List<GroupTotal> seen = store.totals().sum(span, picked, positions(0, 1), alone).totals();
    GroupTotal total =
        (seen.isEmpty() ? store.totals().sum(span, picked, new int[0], alone).totals() : seen)
            .get(0);
    Optional<Ranking> parts =
        Optional.of(positions(1, fields.size()))
            .filter(by -> by.length > 0)
            .map(by -> largest(picked, by, alone));
    return members(
        out -> {
          out.writeBooleanField("pick_seen", !seen.isEmpty());
          out.writeFieldName("total");
          List<Field> by = fields.subList(0, total.group().size());
          JsonFormat.totalRow(out, by, measures, total, span.counts());
          if (parts.isPresent()) {
            out.writeNumberField("part_count", parts.get().matches());
            rows(out, "parts", fields.subList(1, fields.size()), parts.get());
          }
        });
  }

  private byte[] leaders(GroupFilter covered, boolean alone) {
    int[] by = positions(0, 1);
    Ranking leaders = largest(covered, by, alone);
    return members(
        out -> {
          out.writeNumberField("groups", leaders.matches());
          rows(out, "leaders", fields.subList(0, by.length), leaders);
        });
  }

  private Ranking largest(GroupFilter filter, int[] by, boolean alone) {
    TotalsOrder order = TotalsOrder.largest(MOST_ROWS);
    return by.length > 0 && (alone || filter.allowedAt(0).isEmpty())
        ? Ranking.byEstimates(store.totals(), span, filter, by, order, alone)
        : Ranking.of(store.totals().sum(span, filter, by, alone), order);
  }

  private int[] positions(int from, int to) {
    return IntStream.range(from, Math.min(to, fields.size())).toArray();
  }

  private void rows(JsonGenerator out, String name, List<Field> by, Ranking ranking)
      throws IOException {
    out.writeArrayFieldStart(name);
    for (GroupTotal total : ranking.first().totals()) {
      JsonFormat.totalRow(out, by, measures, total, span.counts());
    }
    out.writeEndArray();
  }

  /** Some members of an object, without its braces. */
  private static byte[] members(ChunkedBody.Piece piece) {
    ByteBuffer object =
        ChunkedBody.json(
                out -> {
                  out.writeStartObject();
                  piece.write(out);
                  out.writeEndObject();
                })
            .nextChunk();
    byte[] members = new byte[object.remaining() - 2];
    object.get(1, members);
    return members;
  }
}
