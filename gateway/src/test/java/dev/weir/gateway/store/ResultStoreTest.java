package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.gateway.Log;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RangeContributions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ResultStoreTest {

  private static final int HOUR = 360;

  private static GroupTotal total(ResultStore store, int from, int to) {
    RangeContributions span =
        store.totals().span(PACING, START + from * WINDOW, START + to * WINDOW);
    return span.totals(GroupFilter.ALL).get(0);
  }

  private static ServedBound spend(ResultStore store, int from, int to) {
    return total(store, from, to).bounds().get(0);
  }

  private static void assertRefused(UnanswerableException.Why why, ThrowingCallable question) {
    assertThatThrownBy(question)
        .isInstanceOfSatisfying(
            UnanswerableException.class, e -> assertThat(e.why()).isEqualTo(why));
  }

  @Test
  void aTotalKeepsItsRollupsAndItsBoundsWhileOnlySomeShardsHaveTheNextWindow() {
    Log log = new Log(2);
    ResultStore store = log.store(Long.MAX_VALUE);
    for (int nth = 0; nth < 20; nth++) {
      store.add(log.window(nth, 0).row("c0", "east", bound(100, 90, 110), 1, 0).commit());
      store.add(log.window(nth, 1).row("c1", "east", 7).commit());
    }
    store.tidy();
    GroupTotal before = total(store, 0, 20);

    store.add(log.window(20, 0).row("c0", "east", 1000).commit());
    store.add(log.window(21, 0).row("c0", "east", 1000).commit());

    assertThat(total(store, 0, 20)).isEqualTo(before);
    assertThat(store.totals().span(PACING, START, START + 20 * WINDOW).terms()).hasSize(2);
    assertThat(spend(store, 1, 20).estimate()).isEqualTo(19 * 107);
    assertThat(spend(store, 0, 19).estimate()).isEqualTo(19 * 107);
    store.addRecount(log.window(3, 0).row("c0", "east", 105).recount());
    assertThat(spend(store, 0, 20).estimate()).isEqualTo(20 * 107 + 5);
  }

  @Test
  void aSubscriberThatHopsBetweenGatewaysGetsEveryWindowOnce() {
    int shards = 3;
    int windows = 12;
    for (long seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Log log = new Log(shards);
      List<List<ShardResult>> partitions = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        List<Integer> order = new ArrayList<>(IntStream.range(0, windows).boxed().toList());
        Collections.shuffle(order, random);
        partitions.add(new ArrayList<>());
        for (int nth : order) {
          partitions.get(shard).add(log.window(nth, shard).commitAfter(random.nextInt(50_000)));
        }
      }
      List<Reader> gateways = List.of(new Reader(log, partitions), new Reader(log, partitions));
      ResultsCursor cursor = ResultsCursor.start(shards);
      List<Long> received = new ArrayList<>();

      for (int turn = 0; turn < 600; turn++) {
        Reader gateway = gateways.get(random.nextInt(2));
        gateway.read(random.nextInt(shards));
        Optional<StreamCursors.Step> step = gateway.store.cursors().next(PACING, cursor);
        if (step.isPresent() && random.nextBoolean()) {
          cursor = ResultsCursor.parse(step.get().cursor().toString(), shards);
          received.add(step.get().window().startMs());
        }
      }

      assertThat(received).as("seed %d", seed).hasSize(windows).doesNotHaveDuplicates();
    }
  }

  /** A gateway that reads the partitions in an order of its own. */
  private record Reader(ResultStore store, List<Deque<ShardResult>> unread) {
    Reader(Log log, List<List<ShardResult>> partitions) {
      this(
          log.store(Long.MAX_VALUE),
          partitions.stream().<Deque<ShardResult>>map(ArrayDeque::new).toList());
    }

    void read(int shard) {
      Optional.ofNullable(unread.get(shard).poll()).ifPresent(store::add);
    }
  }

  @Test
  void totalsAreTheSameInWhateverOrderAndHoweverOftenResultsArrive() {
    Random random = new Random(1);
    Log log = new Log(2);
    List<ShardResult> results = new ArrayList<>();
    for (int nth = 0; nth < 300; nth++) {
      for (int shard = 0; shard < 2; shard++) {
        double spend = 1e6 * (1 + random.nextDouble());
        var sampled = bound(spend, 0.993 * spend, 1.004 * spend);
        results.add(log.window(nth, shard).row("c" + shard, "east", sampled, 9, 1).commit());
      }
    }
    ResultStore inOrder = log.store(Long.MAX_VALUE);
    results.forEach(inOrder::add);
    ResultStore shuffled = log.store(Long.MAX_VALUE);
    results.addAll(List.copyOf(results));
    Collections.shuffle(results, random);
    results.forEach(shuffled::add);

    assertThat(total(shuffled, 7, 290)).isEqualTo(total(inOrder, 7, 290));
    assertThat(total(shuffled, 7, 290).bounds().get(1).estimate()).isEqualTo(283 * 2 * 9);
  }

  @Test
  void aDayIsTotalledFromRollupsAfterItsWindowsAreForgotten() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    int day = 24 * HOUR;
    for (int nth = 0; nth < day + 2 * HOUR + 5; nth++) {
      store.add(log.window(nth, 0).row("c1", "east", 1_000_000_007L).commit());
    }

    double all = (day + 3) * 1_000_000_007.0;
    assertThat(spend(store, 2 * HOUR, 2 * HOUR + day + 3))
        .isEqualTo(new ServedBound(all, all, all));
    assertThat(store.windows(PACING, START + (day + HOUR + 5) * WINDOW, Long.MAX_VALUE))
        .hasSize(HOUR);
    assertRefused(UnanswerableException.Why.FORGOTTEN, () -> spend(store, 2 * HOUR + 1, day));
    assertRefused(UnanswerableException.Why.FORGOTTEN, () -> spend(store, 0, day));
  }

  @Test
  void staysWithinItsMemoryEvenIfEveryGroupIsNewAndRefusesWhatItForgot() {
    Log log = new Log(1);
    ResultStore store = log.store(200_000);
    for (int nth = 0; nth < 100; nth++) {
      Log.Draft draft = log.window(nth, 0);
      for (int row = 0; row < 100; row++) {
        draft.row("c" + nth + "-" + row, "east", 1);
      }
      store.add(draft.commit());
      assertThat(store.bytes()).isLessThanOrEqualTo(200_000);
    }

    assertThat(spend(store, 98, 100).high()).isEqualTo(200);
    assertRefused(UnanswerableException.Why.FORGOTTEN, () -> spend(store, 1, 100));
  }

  @Test
  void whileRebuildingItAnswersAboutWhatItHasReadAndNoMore() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    ShardResult unread = log.window(0, 0).row("c1", "east", 1).commit();
    store.add(log.window(1, 0).row("c1", "east", 2).commit());
    store.loaded(new ResultsCursor(unread.offset()), START + WINDOW);

    assertThat(spend(store, 1, 2).high()).isEqualTo(2);
    assertRefused(UnanswerableException.Why.CATCHING_UP, () -> spend(store, 0, 2));
    assertRefused(
        UnanswerableException.Why.CATCHING_UP,
        () -> store.cursors().requireResumable(PACING, ResultsCursor.start(1)));
  }

  @Test
  void aTotalTooLargeToBeAddedExactlyDoesNotClaimToBeExact() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    long each = (1L << 52) + 1;
    for (int nth = 0; nth < 200; nth++) {
      store.add(log.window(nth, 0).row("c1", "east", each).commit());
    }

    assertThat(spend(store, 0, 1).high()).isEqualTo(spend(store, 0, 1).low());
    for (int windows = 3; windows <= 200; windows++) {
      ServedBound total = spend(store, 0, windows);
      assertThat(each * windows).isBetween((long) total.low(), (long) total.high());
      assertThat(total.high() - total.low()).isPositive().isLessThan(1e-6 * total.estimate());
    }
  }

  @Test
  void aSumOfOnlyNullsAddsNothingAndATotalOfOnlyThoseIsNull() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    store.add(log.window(0, 0).row("c1", "east", Log.exact(null), 1, 0).commit());
    store.add(log.window(1, 0).row("c1", "east", bound(null, 0, 9), 1, 0, "accuracy").commit());
    store.add(log.window(2, 0).row("c1", "east", 5).commit());

    assertThat(spend(store, 0, 1)).isEqualTo(ServedBound.UNDEFINED);
    assertThat(spend(store, 0, 2)).isEqualTo(new ServedBound(Double.NaN, 0, 9));
    assertThat(spend(store, 0, 3)).isEqualTo(new ServedBound(5, 5, 14));
  }

  @Test
  void samplingErrorsPartlyCancelButWorstCasesAddLinearly() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    var spend = bound(1000, 990, 1010);
    for (int nth = 0; nth < 100; nth++) {
      store.add(log.window(nth, 0).row("c1", "east", spend, 1, 0).commit());
      store.add(log.window(100 + nth, 0).row("c1", "east", spend, 1, 0, "missing_input").commit());
    }

    assertThat(spend(store, 0, 1)).isEqualTo(new ServedBound(1000, 990, 1010));
    assertThat(spend(store, 0, 100).high()).isBetween(100_100.0, 100_500.0);
    assertThat(spend(store, 100, 200)).isEqualTo(new ServedBound(100_000, 99_000, 101_000));
  }

  @Test
  void extrapolatedErrorsPartlyCancelOverWindowsButNotOverTheGroupsThatShareADraw() {
    Log log = new Log(2);
    ResultStore store = log.store(Long.MAX_VALUE);
    for (int nth = 0; nth < 100; nth++) {
      for (int shard = 0; shard < 2; shard++) {
        Log.Draft draft = log.window(nth, shard).with("events_unopened", 1);
        for (int group = 0; group < 50; group++) {
          draft.row("c" + shard, "r" + group, bound(1000, 990, 1010), 1, 0);
        }
        store.add(draft.commit());
      }
    }

    assertThat(spend(store, 0, 1)).isEqualTo(new ServedBound(100_000, 99_000, 101_000));
    assertThat(spend(store, 0, 100).high() - 10_000_000).isBetween(10_000.0, 70_000.0);
  }

  @Test
  void oneOpenBoundOrOneMissingShardOpensATotal() {
    Log log = new Log(2);
    ResultStore store = log.store(Long.MAX_VALUE);
    for (int nth = 0; nth < 270; nth++) {
      var spend = bound(10, 10, nth == 100 ? null : 10);
      store.add(log.window(nth, 0).row("c1", "east", spend, 1, 0).commit());
      if (nth != 200) {
        store.add(log.window(nth, 1).commit());
      }
    }

    assertThat(spend(store, 0, 100).high()).isEqualTo(1000);
    assertThat(List.of(spend(store, 90, 180), spend(store, 180, 270), spend(store, 181, 270)))
        .allMatch(spend -> spend.high() == Double.POSITIVE_INFINITY && spend.low() >= 890);

    store.add(log.window(200, 1).commit());
    assertThat(spend(store, 180, 270).high()).isEqualTo(900);
  }
}
