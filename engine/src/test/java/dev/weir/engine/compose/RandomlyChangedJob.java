package dev.weir.engine.compose;

import static dev.weir.engine.compose.ChangedJob.START_MS;

import dev.weir.core.compose.ChangeBoundary;
import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.ComposedWindowBill;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.Handover;
import dev.weir.core.compose.JobVersions;
import dev.weir.core.compose.LeadIn;
import dev.weir.core.compose.LeadOut;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.EventTiming;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.engine.merge.ResultJson;
import dev.weir.engine.merge.TextBatch;
import dev.weir.query.decode.Decoders;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** A seeded log of one event a second, and a job that is edited at random while it is written. */
public final class RandomlyChangedJob {

  private static final int CHANGES = 4;
  private static final int ROOM = 1000;

  /** An event, with the time at which it arrived and its own. */
  public record Event(long arrivedMs, long madeMs, int cost) {

    String text() {
      return "a {\"g\":\"a\",\"cost\":%d,\"made\":%d}".formatted(cost, madeMs);
    }
  }

  /** A window that was published, and the version of the query under which it was. */
  public record Published(
      int version, RandomQuery query, long startMs, long endMs, Optional<ComposedWindow> composed) {

    public boolean takes(Event event) {
      long timeMs = query.isInEventTime() ? event.madeMs : event.arrivedMs;
      return startMs <= timeMs
          && timeMs < endMs
          && event.arrivedMs < endMs + 1000L * query.latenessSeconds()
          && event.cost >= query.leastCost();
    }
  }

  public final NavigableMap<Long, RandomQuery> queries = new TreeMap<>();
  public final List<Event> log = new ArrayList<>();
  final ChangedJob versions;
  final long endMs;
  final boolean hasLateEvents;

  private final IdentityHashMap<Job, Map<Long, List<PaneResult>>> panes = new IdentityHashMap<>();

  /** With {@code cutsWindows}, each change is made as an older build would have made it. */
  public RandomlyChangedJob(SplittableRandom random, boolean cutsWindows) {
    this(random, cutsWindows, RandomQuery.any(random), query -> query.edited(random));
  }

  RandomlyChangedJob(
      SplittableRandom random,
      boolean cutsWindows,
      RandomQuery first,
      UnaryOperator<RandomQuery> edit) {
    queries.put(START_MS, first);
    versions = new ChangedJob(queries.get(START_MS).job());
    for (int change = 0; change < CHANGES; change++) {
      RandomQuery next = edit.apply(queries.lastEntry().getValue());
      var boundary = new ChangeBoundary(versions, next.job());
      long waitMs = random.nextLong(1, random.nextBoolean() ? 15_000 : 90_000);
      long earliestMs = Math.max(queries.lastKey(), START_MS + 120_000) + waitMs;
      long atMs = cutsWindows ? boundary.firstOfPanesMs(earliestMs) : boundary.firstMs(earliestMs);
      queries.put(atMs, next);
      versions.then((int) ((atMs - START_MS) / 1000), next.job());
    }
    endMs = WindowArithmetic.ceiling(queries.lastKey() + 240_000, 10_000);
    hasLateEvents = random.nextInt(3) > 0;
    for (long atMs = START_MS; atMs < endMs; atMs += 1000) {
      long madeMs = atMs + random.nextLong(hasLateEvents ? -45_000 : -9000, 10_000);
      log.add(new Event(atMs, madeMs, random.nextInt(1, 1000)));
    }
  }

  /** The results, or else the recounts, in the order of their publication. */
  public List<Published> publish(boolean recounts) {
    Composer composer =
        recounts
            ? Composer.ofRecounts(versions, 1, Composer.LEAST_ROOM_BYTES)
            : new Composer(versions, 1);
    List<Published> all = new ArrayList<>();
    for (long paneMs = START_MS; paneMs < endMs; ) {
      Job job = versions.at(paneMs).compiled().job();
      RandomQuery query = queries.floorEntry(paneMs).getValue();
      int version = queries.headMap(paneMs, true).size();
      if (job.composes()) {
        while (recounts && composer.neededLeadIn().isPresent()) {
          composer.adopt(finish(composer.neededLeadIn().get(), versions.at(paneMs)));
        }
        List<ComposedWindow> closed = new ArrayList<>(composer.add(pane(job, paneMs)));
        composer.takeLeadOuts().forEach(leadOut -> closed.addAll(finish(leadOut)));
        for (ComposedWindow window : closed) {
          long startMs = window.result().windowMs();
          all.add(new Published(version, query, startMs, window.endMs(), Optional.of(window)));
        }
      } else if (!query.isAbsent()) {
        all.add(
            new Published(version, query, paneMs, paneMs + job.windowLengthMs(), Optional.empty()));
      }
      paneMs += job.windowLengthMs();
    }
    return all;
  }

  /** What the results topic has for a window, or the recounts topic if it was recounted. */
  public List<byte[]> records(Published window, boolean isRecount) {
    Job job = window.query.job();
    if (window.composed.isPresent()) {
      return isRecount
          ? ResultJson.composedRecount(job, window.composed.get())
          : ResultJson.composed(job, window.composed.get(), false);
    }
    Result result = result(job, window.startMs);
    return ResultJson.records(
        job, 1, result.withAnswers(result.answers().subList(1, 2)), List.of(false));
  }

  private LeadIn finish(LeadIn leadIn, JobVersions.Version version) {
    var handover = new Handover(versions, version, "q");
    while (!leadIn.isDone()) {
      Result pane = result(version.compiled().job(), leadIn.nextPaneMs(), handover::settled);
      leadIn.add(List.of(PaneResult.of(pane)));
    }
    return leadIn;
  }

  private List<ComposedWindow> finish(LeadOut leadOut) {
    var handover = new Handover(versions, leadOut.version(), "q");
    while (!leadOut.isDone()) {
      Job job = leadOut.version().compiled().job();
      leadOut.add(List.of(PaneResult.of(result(job, leadOut.nextPaneMs(), handover::settled))));
    }
    return leadOut.windows();
  }

  private List<Event> between(long fromMs, long toMs) {
    return log.stream().filter(e -> fromMs <= e.arrivedMs && e.arrivedMs < toMs).toList();
  }

  private List<PaneResult> pane(Job job, long paneMs) {
    return panes
        .computeIfAbsent(job, any -> new TreeMap<>())
        .computeIfAbsent(paneMs, ms -> List.of(PaneResult.of(result(job, ms))));
  }

  private Result result(Job job, long paneMs) {
    return result(job, paneMs, (arrivalMs, timeMs) -> false);
  }

  private Result result(Job job, long paneMs, BiPredicate<Long, Long> isSettled) {
    AtomicLong arrivalMs = new AtomicLong();
    var decoder = Decoders.of(job, job, timeMs -> isSettled.test(arrivalMs.get(), timeMs));
    CompiledJob compiled = RecountResultBuilder.compiled(job, job.queries());
    var setup = new BatchScanner.Setup(compiled, decoder, 1, 1, (p, o, why) -> {});
    BatchScanner scanner = new BatchScanner(setup);
    List<Event> events = between(paneMs, paneMs + job.windowLengthMs());
    scanner.begin(paneMs, ROOM, new LatestSamplePlans(compiled, 1));
    for (int offset = 0; offset < events.size(); offset++) {
      arrivalMs.set(events.get(offset).arrivedMs);
      scanner.read(0, new TextBatch(offset, List.of(events.get(offset).text())), true);
    }
    scanner.endBlock();
    var span = new OffsetSpan(0, 0, events.size(), true, true, false);
    var partials = scanner.finish(new Partial.Header(paneMs, 0, paneMs, List.of(span))).partials();
    return RecountResultBuilder.result(compiled, paneMs, 0, partials, ROOM);
  }

  /** Whether a window would still have taken events when its query ceased to be composed. */
  boolean isClosedEarly(Published window) {
    long closeMs = window.composed.map(ComposedWindow::closeMs).orElse(window.endMs);
    return versions.between(window.endMs, closeMs).stream()
        .anyMatch(version -> !version.compiled().job().composes("q"));
  }

  /** Empty if it is refused. */
  Optional<ComposedWindowBill> bill(long fromMs, long toMs) {
    try {
      return Optional.of(new ComposedWindowBill(versions, "q", fromMs, toMs));
    } catch (SetupException refusal) {
      return Optional.empty();
    }
  }

  /** What {@code weir recount} prints. */
  List<ComposedWindowBill.Period> read(ComposedWindowBill bill) {
    return bill.periods(bill.parts().stream().map(part -> read(part, part.toMs())).toList());
  }

  /** To find them, a bill reads on to the log's end. */
  long lateEventsOf(ComposedWindowBill bill) {
    return bill.parts().stream()
        .map(part -> read(part, part.closesEventTime() ? endMs : part.toMs()))
        .mapToLong(totals -> totals.events(EventTiming.LATE))
        .sum();
  }

  private ExactTotals read(ComposedWindowBill.Part part, long toMs) {
    Job job = part.job();
    var totals =
        new ExactTotals(new CompiledJob(job), part.query(), Decoders.of(job), part.classifier());
    for (Event event : between(part.fromMs(), toMs)) {
      long paneMs = WindowArithmetic.floor(event.arrivedMs, part.paneMs());
      totals.add(paneMs, new TextBatch(0, List.of(event.text())));
    }
    return totals;
  }
}
