package dev.weir.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.store.CoverageAudit;
import dev.weir.gateway.store.GroupKeyValues;
import dev.weir.gateway.store.GroupTotal;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.TotalsAccumulator;
import dev.weir.gateway.store.TotalsRules;
import dev.weir.gateway.store.WindowCountsByCertainty;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A period's totals at one moment, from which each tab's {@code summary} event is made. */
interface DashboardSummaryRenderer {

  /** The whole event. Any thread may ask. */
  ByteBuffer eventFor(DashboardSelection view);

  static DashboardSummaryRenderer refusing(ApiError why) {
    return view -> SseSubscriber.event("summary", why).nextChunk();
  }

  static DashboardSummaryRenderer of(
      ResultStore store,
      Query query,
      RequestedWindowRange range,
      TotalsAccumulator running,
      CoverageAudit audit) {
    return new Ranking(store, query, range, running, audit);
  }

  /** The totals by the first group field, largest first. Each is rendered once, if it is wanted. */
  final class Ranking implements DashboardSummaryRenderer {

    private static final int MOST_LEADERS = 20;

    private final List<Field> by;
    private final List<String> measures;
    private final WindowCountsByCertainty counts;
    private final List<GroupTotal> totals;
    private final Map<GroupKeyValues, Integer> ranks = new HashMap<>();
    private final byte[] fullHeading;
    private final byte[] limitedHeading;
    private final byte[] withoutRows;
    private final byte[][] rows;

    private Ranking(
        ResultStore store,
        Query query,
        RequestedWindowRange range,
        TotalsAccumulator running,
        CoverageAudit audit) {
      Job job = store.jobOf(query);
      by = AuthorizedGroupFilter.fields(job, query).stream().limit(1).toList();
      measures = new TotalsRules(job, query).names();
      counts = running.counts();
      totals = running.totals().stream().sorted(ResultsApi.LARGEST_FIRST).toList();
      totals.forEach(total -> ranks.put(total.group(), ranks.size()));
      rows = new byte[totals.size()][];
      withoutRows = render(List.of(), running.withoutRows(new GroupKeyValues()));
      Optional<Long> exactByMs = store.exactByMs(counts, range.toMs());
      Function<Boolean, byte[]> heading =
          full -> {
            var unused = ShownUnusedEvents.of(running.unused(), job, full);
            CoverageAudit shown = full ? audit : audit.withoutAmounts();
            return bytes(
                out ->
                    JsonFormat.summaryHeading(out, query, range, counts, unused, shown, exactByMs));
          };
      fullHeading = heading.apply(true);
      limitedHeading = heading.apply(false);
    }

    @Override
    public ByteBuffer eventFor(DashboardSelection view) {
      int[] covered = covered(view);
      Integer picked = ranks.get(view.pick());
      byte[] heading = view.covered().access().readsEveryGroup() ? fullHeading : limitedHeading;
      var event = new ByteArrayOutputStream(4096);
      event.writeBytes("event: summary\ndata: ".getBytes(UTF_8));
      event.write(heading, 0, heading.length - 1); // Without its closing brace.
      event.writeBytes((",\"pick_seen\":" + (picked != null) + ",\"total\":").getBytes(UTF_8));
      event.writeBytes(picked == null ? withoutRows : row(picked));
      int groups = view.covered().filter().allowedAt(0).isEmpty() ? totals.size() : covered.length;
      event.writeBytes((",\"groups\":" + groups + ",\"leaders\":[").getBytes(UTF_8));
      for (int nth = 0; nth < Math.min(covered.length, MOST_LEADERS); nth++) {
        if (nth > 0) {
          event.write(',');
        }
        event.writeBytes(row(covered[nth]));
      }
      event.writeBytes("]}\n\n".getBytes(UTF_8));
      return ByteBuffer.wrap(event.toByteArray());
    }

    /** The ranks that a token covers, in order; if that is all of them, only the first few. */
    private int[] covered(DashboardSelection view) {
      var granted = view.covered().filter().allowedAt(0);
      if (granted.isEmpty()) {
        return IntStream.range(0, Math.min(totals.size(), MOST_LEADERS)).toArray();
      }
      return granted.get().stream()
          .map(value -> ranks.get(new GroupKeyValues(value)))
          .filter(Objects::nonNull)
          .mapToInt(Integer::intValue)
          .sorted()
          .toArray();
    }

    private synchronized byte[] row(int rank) {
      if (rows[rank] == null) {
        rows[rank] = render(by, totals.get(rank));
      }
      return rows[rank];
    }

    private byte[] render(List<Field> fields, GroupTotal total) {
      return bytes(out -> JsonFormat.totalRow(out, fields, measures, total, counts));
    }

    private static byte[] bytes(ChunkedBody.Piece piece) {
      return ChunkedBody.json(piece).nextChunk().array();
    }
  }
}
