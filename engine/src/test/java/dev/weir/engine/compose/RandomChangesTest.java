package dev.weir.engine.compose;

import static dev.weir.engine.compose.ChangedJob.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.ComposedWindowBill;
import dev.weir.core.compose.ComposedWindowBill.Period;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.ComposedQuery;
import dev.weir.engine.compose.RandomlyChangedJob.Event;
import dev.weir.engine.compose.RandomlyChangedJob.Published;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Results, recounts and bills against the log, through random sequences of changes to a query's
 * windows, clock, columns, filter, panes, lateness and earliness.
 */
class RandomChangesTest {

  private static final int SEQUENCES = Integer.getInteger("weir.sequences", 200);
  private static final int BILLS = 12;

  /** Well after the job began, and well before its log ends, so that every window is whole. */
  private static final long MARGIN_MS = 100_000;

  private static void forEachJob(
      boolean cutsWindows, BiConsumer<RandomlyChangedJob, SplittableRandom> check) {
    for (int seed = 0; seed < SEQUENCES; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RandomlyChangedJob job = new RandomlyChangedJob(random, cutsWindows);
      try {
        check.accept(job, random);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed %d: %s".formatted(seed, job.queries), e);
      }
    }
  }

  private static double spend(RandomlyChangedJob job, Predicate<Event> counts) {
    return job.log.stream().filter(counts).mapToInt(Event::cost).sum();
  }

  @Test
  void recountsCountNoLateEventTwice() {
    forEachJob(
        false,
        (job, random) -> {
          RandomQuery query = job.queries.firstEntry().getValue();
          var schedules =
              job.queries.values().stream().map(q -> q.windows() + q.time() + q.latenessSeconds());
          if (query.isInEventTime() && schedules.distinct().count() == 1) {
            ComposedQuery how = query.job().queries().get(1).composition().orElseThrow();
            long counted =
                job.publish(true).stream()
                    .mapToLong(window -> window.composed().orElseThrow().eventsLate())
                    .sum();
            assertThat(job.log)
                .filteredOn(e -> e.arrivedMs() >= how.closeMs(how.windows().endAfter(e.madeMs())))
                .size()
                .isGreaterThanOrEqualTo((int) counted);
          }
        });
  }

  /** Every version has the same windows and filter here, so the count can be held to the log. */
  @Test
  void recountsCountEveryLateEventOnceAcrossChangesOfColumnsAndPanes() {
    AtomicInteger checked = new AtomicInteger();
    forEachJob(
        false,
        (job, random) -> {
          RandomQuery query = job.queries.firstEntry().getValue();
          var kinds =
              job.queries.values().stream()
                  .map(q -> List.of(q.windows(), q.time(), q.latenessSeconds(), q.leastCost()));
          if (query.isInEventTime() && kinds.distinct().count() == 1) {
            List<ComposedWindow> windows =
                job.publish(true).stream().map(each -> each.composed().orElseThrow()).toList();
            ComposedQuery how = windows.get(0).composition();
            long fromMs = windows.get(0).closeMs();
            long toMs = windows.get(windows.size() - 1).closeMs();
            assertThat(job.log)
                .filteredOn(e -> fromMs <= e.arrivedMs() && e.arrivedMs() < toMs)
                .filteredOn(e -> e.cost() >= query.leastCost())
                .filteredOn(e -> e.arrivedMs() >= how.closeMs(how.windows().endAfter(e.madeMs())))
                .hasSize(windows.stream().skip(1).mapToInt(w -> (int) w.eventsLate()).sum());
            checked.incrementAndGet();
          }
        });
    assertThat(checked).hasPositiveValue();
  }

  private static String label(long fromMs, long toMs) {
    return "from %d s to %d s".formatted((fromMs - START_MS) / 1000, (toMs - START_MS) / 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultsHoldTheTruthAndRecountsEqualIt(boolean cutsWindows) {
    forEachJob(
        cutsWindows,
        (job, random) -> {
          List<Published> results = job.publish(false);
          List<Published> recounts = job.publish(true);
          List<Long> ends = results.stream().map(Published::endMs).toList();
          assertThat(ends).doesNotHaveDuplicates();
          assertThat(recounts).map(Published::endMs).isEqualTo(ends);
          results.forEach(window -> checkBound(job, window));
          recounts.forEach(window -> checkBound(job, window));
          assertThat(recounts)
              .filteredOn(window -> window.startMs() >= START_MS + MARGIN_MS)
              .filteredOn(window -> !job.isClosedEarly(window))
              .flatMap(
                  window ->
                      window.composed().flatMap(ComposedWindow::unrecountable).stream().toList())
              .isEmpty();
        });
  }

  @Test
  void aWindowThatAChangeClosedEarlyIsRecountedToo() {
    forEachJob(
        false,
        (job, random) ->
            assertThat(job.publish(true))
                .filteredOn(window -> window.startMs() >= START_MS + MARGIN_MS)
                .flatMap(
                    window ->
                        window.composed().flatMap(ComposedWindow::unrecountable).stream().toList())
                .isEmpty());
  }

  private static void checkBound(RandomlyChangedJob job, Published published) {
    published
        .composed()
        .ifPresent(
            window -> {
              Bound bound = spendOf(window);
              assertThat(spend(job, published::takes))
                  .as(label(published.startMs(), published.endMs()))
                  .isBetween(bound.low(), bound.high());
            });
  }

  private static Bound spendOf(ComposedWindow window) {
    if (window.answer().rows().isEmpty()) {
      return new Bound(0, 0, window.answer().unlisted().get("spend").together(), 0);
    }
    List<String> names =
        window.composition().columns().stream().map(ComposedQuery.Column::name).toList();
    return window.answer().rows().get(0).measures().get(names.indexOf("spend"));
  }

  @Test
  void everySecondInWhichTheQueryExistedIsInSomeWindow() {
    forEachJob(
        false,
        (job, random) -> {
          List<Published> results = job.publish(false);
          assertThat(job.log)
              .map(Event::arrivedMs)
              .filteredOn(ms -> START_MS + MARGIN_MS <= ms && ms < job.endMs - MARGIN_MS)
              .filteredOn(ms -> !job.queries.floorEntry(ms).getValue().isAbsent())
              .filteredOn(
                  ms -> results.stream().noneMatch(w -> w.startMs() <= ms && ms < w.endMs()))
              .map(ms -> (ms - START_MS) / 1000)
              .isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBillThatIsGivenEqualsTheLog(boolean cutsWindows) {
    AtomicInteger given = new AtomicInteger();
    forEachJob(
        cutsWindows,
        (job, random) -> {
          List<Published> results = job.publish(false);
          for (int number = 0; number < BILLS; number++) {
            long fromMs = random.nextLong(START_MS + MARGIN_MS, job.endMs - 2 * MARGIN_MS);
            long toMs = fromMs + random.nextLong(1, MARGIN_MS);
            List<Published> asked =
                results.stream().filter(w -> fromMs <= w.startMs() && w.startMs() < toMs).toList();
            Optional<ComposedWindowBill> bill = job.bill(fromMs, toMs);
            bill.ifPresent(found -> checkBill(job, asked, found));
            given.addAndGet(bill.isPresent() ? 1 : 0);
          }
        });
    assertThat(given.get()).isGreaterThan(SEQUENCES * BILLS / 3);
  }

  private static void checkBill(
      RandomlyChangedJob job, List<Published> asked, ComposedWindowBill bill) {
    List<Period> periods = job.read(bill);
    for (Period period : periods) {
      var row = period.rows().get(List.of("a"));
      double billed = row == null ? 0 : row.get(bill.columns().indexOf("spend")).doubleValue();
      List<Published> windows = windowsOf(period, asked);
      if (!windows.isEmpty()) {
        assertThat(billed)
            .as(label(period.fromMs(), period.toMs()))
            .isEqualTo(windows.stream().mapToDouble(each -> spend(job, each::takes)).sum());
      } else if (!job.hasLateEvents) {
        // It has a window that a change cut short, so it is held to all the events of its time.
        assertThat(job.queries.values())
            .as(label(period.fromMs(), period.toMs()))
            .map(query -> new Published(0, query, period.fromMs(), period.toMs(), Optional.empty()))
            .map(whole -> spend(job, whole::takes))
            .contains(billed);
      }
    }
  }

  /** The published window that is a period, or those that fill it from end to end; or none. */
  private static List<Published> windowsOf(Period period, List<Published> asked) {
    List<Published> within =
        asked.stream()
            .filter(each -> period.fromMs() <= each.startMs() && each.endMs() <= period.toMs())
            .toList();
    long atMs = period.fromMs();
    for (Published window : within) {
      if (window.startMs() == period.fromMs() && window.endMs() == period.toMs()) {
        return List.of(window);
      }
      atMs = window.startMs() == atMs ? window.endMs() : -1;
    }
    return atMs == period.toMs() ? within : List.of();
  }
}
