package dev.weir.lab.sim.study;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.math3.special.Beta;

/** How often bounds held, counted in every slice to which an answer belongs. */
final class CoverageSlices {

  /** With this many answers, a slice must reach the stated rate outright. */
  static final long FULL = 10_000;

  /** With fewer than this, one or two misses put a slice under its rate. */
  static final long TELLING = 100;

  /** A smaller one fails if honest bounds would look so bad less often than this. */
  private static final double FALSE_ALARM = 1e-6;

  /** The ways to cut the answers. */
  enum Cut {
    STAGES,
    MEASURE,
    GROUP_SIZE,
    SCENARIO,
    BASIS,
    SCENARIO_AND_STAGES,
    /**
     * One effort, or one device and size: alike answers, among which luck cannot hide in the crowd.
     */
    ALIKE,
    UNLISTED;

    /** Whether each of its slices that has any answers must have {@link #FULL}. */
    boolean mustBeFull() {
      return compareTo(SCENARIO) <= 0;
    }
  }

  /** Which answers count. */
  enum Flag {
    ALL,
    FLAGGED,
    UNFLAGGED
  }

  record Key(Cut cut, String name, int confidence, Flag flag) {}

  record Slice(Key key, long answers, long misses) {

    double covered() {
      return 1 - (double) misses / answers;
    }

    boolean holds() {
      return isAtRate()
          || (answers < FULL
              && Beta.regularizedBeta(allowed(), (double) misses, answers - misses + 1.0)
                  > FALSE_ALARM);
    }

    /** Whether it is too small, either for its cut or to tell bad luck from a bad bound. */
    boolean wantsMore() {
      return answers < FULL && (key.cut().mustBeFull() || (!isAtRate() && answers >= TELLING));
    }

    private boolean isAtRate() {
      return misses <= allowed() * answers;
    }

    private double allowed() {
      return 1 - key.confidence() / 100.0;
    }

    private Slice plus(Slice other) {
      return new Slice(key, answers + other.answers, misses + other.misses);
    }
  }

  private final Map<Key, Slice> slices = new HashMap<>();

  /** Names the slice of groups with about so many events. */
  static String size(double events) {
    if (events < 1_000) {
      return events < 100 ? "0 to 99" : "100 to 999";
    }
    return events < 10_000 ? "1,000 to 9,999" : "10,000 or more";
  }

  void add(Key key, boolean held) {
    slices.merge(key, new Slice(key, 1, held ? 0 : 1), Slice::plus);
  }

  void add(CoverageSlices other) {
    other.slices.forEach((key, slice) -> slices.merge(key, slice, Slice::plus));
  }

  Slice get(Key key) {
    return slices.getOrDefault(key, new Slice(key, 0, 0));
  }

  List<Slice> all() {
    Comparator<Key> order =
        Comparator.comparing(Key::cut)
            .thenComparing(Key::name)
            .thenComparing(Key::confidence)
            .thenComparing(Key::flag);
    return slices.values().stream().sorted(Comparator.comparing(Slice::key, order)).toList();
  }
}
