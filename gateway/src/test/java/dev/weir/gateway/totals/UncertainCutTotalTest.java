package dev.weir.gateway.totals;

import static dev.weir.gateway.Log.JOB;
import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.engine.merge.ResultJson;
import dev.weir.gateway.Log;
import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.ShardRows;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.gateway.table.PageSpace;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Windows of 100 impressions, as a merger writes them. The cut after the first is unsound. */
class UncertainCutTotalTest {
  private static final CutDoubt DOUBT = new CutDoubt(3, 20);
  private static final int IMPRESSIONS = 1;
  private static final int CTR = 3;

  private final Log log = new Log(1);
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private long nextOffset;
  private ShardResult first;

  @BeforeEach
  void publishTwoWindows() throws IOException {
    first = publish(0, new WindowEdges(true, CutDoubt.NONE, DOUBT));
    publish(1, new WindowEdges(true, DOUBT, CutDoubt.NONE));
  }

  @Test
  void aWindowBesideItIsDegradedAndHasRoomForEveryOffsetInDoubt() {
    WindowResult latest = store.latest(PACING).orElseThrow();

    assertThat(latest.reasons()).containsExactly("accuracy", "uncertain_cut");
    ShardRows rows = latest.shards().get(0).rows();
    assertThat(rows.bound(0, IMPRESSIONS)).isEqualTo(new ServedBound(100, 80, 103));
    assertThat(rows.bound(0, CTR)).isEqualTo(new ServedBound(0.5, 30.0 / 103, 53.0 / 80));
    assertThat(rows.reasons(0)).contains("uncertain_cut");
    assertThat(latest.shards().get(0).summary().unlisted("impressions")).isEqualTo(3);
  }

  @Test
  void soIsATotalThatEndsOrBeginsThere() {
    assertThat(total(0, 1).bounds().get(IMPRESSIONS)).isEqualTo(new ServedBound(100, 97, 120));
    assertThat(total(0, 1).pace()).containsEntry("impressions", 120.0);
    assertThat(total(1, 2).bounds().get(IMPRESSIONS)).isEqualTo(new ServedBound(100, 80, 103));
    assertThat(List.of(total(0, 1), total(1, 2)))
        .allMatch(total -> total.reasons().contains("uncertain_cut"));
  }

  @Test
  void aTotalThatSpansItIsExact() {
    assertThat(total(0, 2).bounds().get(IMPRESSIONS)).isEqualTo(new ServedBound(200, 200, 200));
    assertThat(total(0, 2).basis()).isEqualTo(Result.Basis.EXACT);
    assertThat(total(0, 2).reasons()).isEmpty();
  }

  /** The cut may yet fall before events that it counted, and the next window count them too. */
  @Test
  void aResultThatLacksACutAddsNothingToALowerBound() throws IOException {
    publish(2, WindowEdges.UNKNOWN);

    assertThat(total(0, 3).bounds().get(IMPRESSIONS))
        .isEqualTo(new ServedBound(300, 200, Double.POSITIVE_INFINITY));
  }

  @Test
  void aLowerLimitLaterOnDoesNotNarrowIt() {
    log.change(store, 2, file -> file.replace("max: 1000000", "max: 10"));
    Query later = store.versions().job(2).orElseThrow().queries().get(0);

    var after = store.totals().span(later, START, START + WINDOW).totals(GroupFilter.ALL).get(0);

    assertThat(after.bounds().get(0).high()).isEqualTo(900 + 20 * 1e6);
    assertThat(after.pace()).isEqualTo(total(0, 1).pace());
  }

  @Test
  void savedSumsKeepTheDoubt() {
    TotalsRules rules = new TotalsRules(JOB, PACING);
    byte[] saved = new ShardQuarterHourSums(rules, 0, START).plus(first).toBytes();

    var read = ShardQuarterHourSums.parse(saved, name -> rules, PageSpace.HEAP);

    assertThat(read.orElseThrow().entries().get(0).edges().end()).isEqualTo(DOUBT);
  }

  private GroupTotal total(int from, int to) {
    var span = store.totals().span(PACING, START + from * WINDOW, START + to * WINDOW);
    return span.totals(GroupFilter.ALL).get(0);
  }

  private ShardResult publish(int nth, WindowEdges edges) throws IOException {
    var bounds = List.of(Bound.exact(900), Bound.exact(100), Bound.exact(50), Bound.exact(0.5));
    var row = new Result.Row(List.of("c1", "east"), bounds, Result.Basis.EXACT, Set.of());
    var none = new Result.Unlisted(0, 0);
    var unlisted = Map.of("spend", none, "impressions", none, "clicks", none);
    var answers = List.of(new Result.Answer(PACING, List.of(row), unlisted, Set.of()));
    long startMs = START + nth * WINDOW;
    var result = new Result(startMs, 0, 150, 150, 0, OptionalLong.of(0), 0, 0, answers);
    var parser = new ShardResultParser(JOB, false, 0);
    for (byte[] json : ResultJson.records(JOB, 1, result.withEdges(edges), List.of(false))) {
      parser.read(json, 0, json.length, nextOffset++);
    }
    ShardResult parsed = parser.commit(startMs + WINDOW).get(0);
    store.add(parsed);
    return parsed;
  }
}
