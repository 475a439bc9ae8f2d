package dev.weir.engine.arrival;

import dev.weir.core.arrival.AcceptedCuts;
import dev.weir.core.arrival.CutSchedule;
import dev.weir.core.arrival.WindowBoundaryCut;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.CutPlace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Cuts that the process has forgotten, read again from their topic for a recount or a bill. It
 * keeps one stretch of time, which reaches well beyond what was asked for, since recounts go from
 * old to new. It reads the whole topic for that, since a later cut may show the stretch to be lost.
 *
 * <p>For any thread. The threads that wait for a stretch share its reading.
 */
final class PastCuts implements AutoCloseable {

  /** A stretch has this part of the cuts that the process remembers, unless it must be longer. */
  private static final int STRETCH_DIVISOR = 8;

  private final Supplier<CutsTopicReader> readers;
  private final Supplier<AcceptedCuts> latest;
  private final CutSchedule schedule;

  /** Null unless the stretch is being read. */
  private CutsTopicReader reader;

  private AcceptedCuts stretch = AcceptedCuts.empty(0);
  private long stretchFromMs = Long.MAX_VALUE;
  private long stretchToMs;
  private long knownLossMs;

  PastCuts(Supplier<CutsTopicReader> readers, Supplier<AcceptedCuts> latest, CutSchedule schedule) {
    this.readers = readers;
    this.latest = latest;
    this.schedule = schedule;
  }

  /** Whether a boundary was cut in a partition, and the process no longer knows where. */
  boolean isForgotten(int partition, long boundaryMs) {
    var cuts = latest.get().of(partition);
    return boundaryMs >= schedule.firstWindowMs()
        && cuts.reaches(boundaryMs)
        && cuts.offsetAt(boundaryMs).isEmpty();
  }

  /** What the topic says of a partition between two boundaries; or reads a little, and is empty. */
  synchronized Optional<AcceptedCuts> between(int partition, long fromMs, long toMs) {
    if (reader == null && !holds(partition, fromMs, toMs)) {
      begin(fromMs, toMs);
    }
    if (reader != null) {
      reader.poll(this::take);
      if (reader.hasCaughtUp()) {
        close();
      }
    }
    return Optional.of(stretch)
        .filter(any -> reader == null && stretchFromMs <= fromMs && toMs <= stretchToMs);
  }

  /**
   * A boundary's cuts by partition, which it reads again if they are forgotten. A boundary from
   * before all cuts has no doubt: either the log was empty then, or its windows cannot be read at
   * all.
   *
   * @param mayOmitDoubt whether a cut by timestamps that states no doubt may have had any
   */
  List<CutPlace> cutsAt(long boundaryMs, boolean mayOmitDoubt) {
    AcceptedCuts known = latest.get();
    List<CutPlace> all = new ArrayList<>();
    for (int partition = 0; partition < known.partitions().size(); partition++) {
      var cuts =
          (isForgotten(partition, boundaryMs) ? read(partition, boundaryMs, boundaryMs) : known)
              .of(partition);
      if (!known.reaches(boundaryMs) || cuts.offsetAt(boundaryMs).isPresent()) {
        CutDoubt stated = cuts.doubtAt(boundaryMs);
        boolean isOmitted =
            mayOmitDoubt && !cuts.wasReadAt(boundaryMs) && stated.equals(CutDoubt.NONE);
        all.add(
            new CutPlace(
                cuts.offsetAt(boundaryMs).orElse(0), isOmitted ? CutDoubt.UNKNOWN : stated));
      } else {
        all.add(CutPlace.NOWHERE);
      }
    }
    return all;
  }

  /** The last boundary of the stretch that it has read. */
  synchronized long heldToMs() {
    return stretchToMs;
  }

  /** As {@link #between}, but it reads until it has them. */
  synchronized AcceptedCuts read(int partition, long fromMs, long toMs) {
    Optional<AcceptedCuts> found = Optional.empty();
    while (found.isEmpty()) {
      found = between(partition, fromMs, toMs);
    }
    return found.get();
  }

  private boolean holds(int partition, long fromMs, long toMs) {
    return stretchFromMs <= fromMs
        && toMs <= stretchToMs
        && stretch.of(partition).reaches(toMs)
        && stretch.topicId().equals(latest.get().topicId())
        && knownLossMs == latest.get().lossMs();
  }

  private void begin(long fromMs, long toMs) {
    AcceptedCuts known = latest.get();
    CutsTopicReader next = readers.get();
    try {
      next.start(Long.MAX_VALUE);
    } catch (RuntimeException e) {
      next.close();
      throw e;
    }
    reader = next;
    knownLossMs = known.lossMs();
    int partitions = Math.max(1, known.partitions().size());
    long boundaries = 1;
    stretchFromMs = fromMs;
    for (stretchToMs = fromMs;
        stretchToMs < toMs || boundaries < known.entriesEach(partitions) / STRETCH_DIVISOR;
        boundaries++) {
      stretchToMs = schedule.boundaryAfter(stretchToMs);
    }
    // The oldest quarter goes when they are full, and later losses take a few entries.
    stretch = AcceptedCuts.empty(Math.toIntExact(partitions * (boundaries * 3 / 2 + 64)));
  }

  /** After the stretch, only a loss or a new input topic matters. */
  private void take(WindowBoundaryCut cut) {
    List<WindowBoundaryCut.End> ends =
        cut.ends().stream()
            .filter(end -> end.truncated() || !stretch.of(end.partition()).reaches(stretchToMs))
            .toList();
    if (!cut.topicId().equals(stretch.topicId())) {
      stretch = stretch.plus(cut);
    } else if (!ends.isEmpty()) {
      stretch = stretch.plus(cut.withEnds(ends));
    }
  }

  @Override
  public synchronized void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
