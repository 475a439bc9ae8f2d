package dev.weir.gateway.step;

import static dev.weir.gateway.row.UnanswerableException.afterReads;

import dev.weir.core.job.Query;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.StoredVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a table of one query's totals by step the same as a store's. It needs to be told of no
 * change: it compares what each step's totals rest on with what they rested on when they were
 * written, and writes all of a step again if its totals then differ. One thread owns an instance.
 */
public final class StepSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(StepSweeper.class);

  /** A sweep looks at so many of the latest steps, and at as many of the older ones. */
  private static final int STEPS_AT_ONCE = 100;

  private static final long OLD_STEPS_REST_MS = 60_000;

  /** A step that keeps changing is written twelve times in its length, or this often. */
  private static final long LONGEST_REFRESH_MS = 300_000;

  private static final long QUARTER_HOUR_MS = 15 * 60_000;

  /**
   * Late events may keep coming, and the mark of their quarter hour is made again only so often.
   */
  private static final long QUARTERS_REST_MS = 30_000;

  private static final int REFRESHES_OF_A_STEP = 12;

  /** Where steps are written. */
  public interface Table {
    Optional<StepMark> markOf(Step step);

    /** Replaces all that it has of a step. */
    void write(StepTotals totals, StepMark mark);

    /**
     * Takes a new mark for a step whose totals are as they were. Only its quarters must be durable.
     */
    void confirm(Step step, StepMark mark);

    /** Keeps a step's estimates, and takes its bounds away. */
    void dropBounds(Step step, StepMark mark);
  }

  /** The mark of some quarter hours, and a digest of what it was made from. */
  private record KnownQuarters(long inputs, QuarterMark mark, long restsUntilMs) {}

  /** The query's last version of those that totals add up across, and the windows of them all. */
  private record Lineage(Query last, long fromMs, long toMs) {}

  private final ResultStore store;
  private final StoredVersions versions;
  private final String query;
  private final long stepMs;
  private final Table table;

  /** By its id, the time before which a step that was just added up is left to drift. */
  private final Map<String, Long> restsUntilMs = new HashMap<>();

  private final Map<String, KnownQuarters> quartersById = new HashMap<>();
  private final Set<UnanswerableException.Why> warnedOf = new HashSet<>();
  private long nextOldMs;
  private long oldStepsDueMs;

  public StepSweeper(ResultStore store, String query, long stepMs, Table table) {
    this.store = store;
    this.query = query;
    this.stepMs = stepMs;
    this.table = table;
    versions = store.versions();
  }

  /**
   * Brings some steps up to date, and says whether older ones are waiting.
   *
   * @param nowMs by any steady clock that is not negative
   */
  public boolean sweep(long nowMs) {
    List<Lineage> lineages = ifAnswerable(this::lineages).orElse(List.of());
    if (lineages.isEmpty()) {
      return false;
    }
    restsUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
    long firstMs = WindowArithmetic.floor(lineages.get(0).fromMs, stepMs);
    long endMs = lineages.stream().mapToLong(Lineage::toMs).max().orElseThrow();
    long recentMs =
        Math.max(firstMs, WindowArithmetic.floor(endMs, stepMs) - STEPS_AT_ONCE * stepMs);
    sweep(lineages, recentMs, endMs, nowMs);
    if (nowMs < oldStepsDueMs) {
      return false;
    }
    long fromMs = Math.max(firstMs, nextOldMs);
    nextOldMs = Math.min(recentMs, fromMs + STEPS_AT_ONCE * stepMs);
    sweep(lineages, fromMs, nextOldMs, nowMs);
    if (nextOldMs < recentMs) {
      return true;
    }
    nextOldMs = 0;
    oldStepsDueMs = nowMs + OLD_STEPS_REST_MS;
    return false;
  }

  private void sweep(List<Lineage> lineages, long fromMs, long toMs, long nowMs) {
    for (long startMs = fromMs; startMs < toMs; startMs += stepMs) {
      for (Lineage lineage : lineages) {
        stepOf(lineage, startMs, startMs + stepMs).ifPresent(step -> update(lineage, step, nowMs));
      }
    }
  }

  /** Those that have had a window, oldest first. */
  private List<Lineage> lineages() {
    Map<Long, Query> lastByStart = new TreeMap<>();
    for (int version = 1; version <= versions.count(); version++) {
      versions.job(version).orElseThrow().queries().stream()
          .filter(each -> each.name().equals(query))
          .forEach(each -> lastByStart.put(versions.firstPositionMs(each), each));
    }
    List<Lineage> all = new ArrayList<>();
    lastByStart.forEach(
        (fromMs, last) ->
            store.latestEndMs(last).ifPresent(toMs -> all.add(new Lineage(last, fromMs, toMs))));
    return all;
  }

  private Optional<Step> stepOf(Lineage lineage, long startMs, long endMs) {
    long fromMs =
        Math.max(lineage.fromMs, versions.scheduleAt(lineage.last, startMs).roundUp(startMs));
    long lastMs = versions.scheduleAt(lineage.last, endMs).roundUp(endMs);
    long toMs = Math.min(lineage.toMs, lastMs);
    boolean isOver = toMs == lastMs || publisherAt(lineage, toMs).isEmpty();
    return publisherAt(lineage, toMs - 1)
        .filter(
            its -> fromMs < toMs && !versions.rulesOfSaved(versions.keyOf(its)).names().isEmpty())
        .map(its -> new Step(its, startMs, endMs, fromMs, toMs, isOver));
  }

  private Optional<Query> publisherAt(Lineage lineage, long timeMs) {
    return versions
        .publisherOf(query, timeMs)
        .filter(its -> versions.firstPositionMs(its) == lineage.fromMs);
  }

  private void update(Lineage lineage, Step step, long nowMs) {
    Optional<StepMark> written = table.markOf(step);
    // These come first, so that they tell of nothing that the step's totals lack.
    Optional<QuarterMark> quarters = quartersOf(lineage, step, nowMs);
    try {
      update(
          step,
          written,
          quarters.or(() -> written.map(StepMark::quarters)).orElse(QuarterMark.PLAIN),
          nowMs);
    } catch (UnanswerableException refusal) {
      passOver(refusal);
      if (refusal.why() != UnanswerableException.Why.CATCHING_UP
          && written.isPresent()
          && quarters.filter(now -> now.undoes(written.get().quarters())).isPresent()) {
        table.dropBounds(step, written.get().torn().with(quarters.get()));
      }
    }
  }

  private void update(Step step, Optional<StepMark> written, QuarterMark quarters, long nowMs) {
    StepMark mark = afterReads(() -> markOf(step, quarters));
    boolean isAsWritten = written.filter(old -> old.inputs() == mark.inputs()).isPresent();
    if (isAsWritten && !quarters.equals(written.get().quarters())) {
      table.confirm(step, written.get().with(quarters));
    }
    if (written.filter(old -> !callsForNew(old, mark, step)).isPresent()) {
      return;
    }
    // The store may have changed since. The next sweep then finds the mark out of date.
    StepTotals totals = afterReads(() -> new StepTotals(store, step));
    StepMark next = mark.with(totals);
    if (written.filter(old -> old.totals() == next.totals()).isPresent()) {
      table.confirm(step, next);
    } else {
      table.write(totals, next);
    }
    // The first correction of a settled step goes out at once, but late events may keep coming.
    boolean hasJustSettled =
        next.isComplete() && next.isExact() && written.filter(old -> old.driftsTo(next)).isEmpty();
    long restMs = hasJustSettled ? 0 : Math.min(LONGEST_REFRESH_MS, stepMs / REFRESHES_OF_A_STEP);
    restsUntilMs.put(step.id(), nowMs + restMs);
  }

  /** The table may know of windows whose results and rollups Kafka has lost since. */
  private boolean callsForNew(StepMark old, StepMark now, Step step) {
    return old.inputs() != now.inputs()
        && old.windows() <= now.windows()
        && !(old.driftsTo(now) && restsUntilMs.containsKey(step.id()));
  }

  private StepMark markOf(Step step, QuarterMark quarters) {
    var inputs = store.totals().inputsOf(step.query(), step.fromMs(), step.toMs());
    return StepMark.of(
        step,
        StepTotals.digestOf(List.of(inputs, step.toMs(), step.isOver())),
        inputs.counts(),
        quarters);
  }

  /** Empty if the step is whole quarter hours, or until those that it lies in are over. */
  private Optional<QuarterMark> quartersOf(Lineage lineage, Step step, long nowMs) {
    if (stepMs % QUARTER_HOUR_MS == 0) {
      return Optional.empty();
    }
    long startMs = WindowArithmetic.floor(step.startMs(), QUARTER_HOUR_MS);
    long endMs = WindowArithmetic.floor(step.endMs() - 1, QUARTER_HOUR_MS) + QUARTER_HOUR_MS;
    return stepOf(lineage, startMs, endMs)
        .filter(Step::isOver)
        .flatMap(quarters -> ifAnswerable(() -> markOfQuarters(quarters, nowMs)));
  }

  private QuarterMark markOfQuarters(Step quarters, long nowMs) {
    KnownQuarters known = quartersById.get(quarters.id());
    if (known == null || known.restsUntilMs <= nowMs) {
      var inputs = store.totals().inputsOf(quarters.query(), quarters.fromMs(), quarters.toMs());
      long digest = StepTotals.digestOf(List.of(inputs));
      QuarterMark mark =
          known != null && known.inputs == digest
              ? known.mark
              : QuarterMark.of(store.totals(), quarters, inputs);
      known = new KnownQuarters(digest, mark, nowMs + QUARTERS_REST_MS);
      quartersById.put(quarters.id(), known);
    }
    return known.mark;
  }

  /** Empty if the store is still reading what that needs, or can no longer get it. */
  private <T> Optional<T> ifAnswerable(Supplier<T> question) {
    try {
      return Optional.of(afterReads(question));
    } catch (UnanswerableException refusal) {
      passOver(refusal);
      return Optional.empty();
    }
  }

  private void passOver(UnanswerableException refusal) {
    if (refusal.why() != UnanswerableException.Why.CATCHING_UP && warnedOf.add(refusal.why())) {
      LOG.warn("Some steps cannot be added up again, or are left out: {}", refusal.getMessage());
    }
  }
}
