package dev.weir.core.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.arrival.edge.CopyJudge;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.CutPlace;
import dev.weir.core.arrival.edge.WindowEdges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Windows last a millisecond here, so a time is a window's number. */
class CopyJudgeTest {
  private static final int WINDOWS = 24;
  private static final int PARTITIONS = 2;

  /** Two with the same id and content are the same record. */
  private record Event(int id, int content, int partition, int offset, int came) {}

  /** A log, and cuts of it that state their doubt truly. */
  private static final class Log implements CopyJudge.Windows {
    final List<Event> events = new ArrayList<>();
    final CutPlace[][] cuts = new CutPlace[WINDOWS + 1][PARTITIONS];
    final long[] inDoubt = new long[WINDOWS];

    void add(int id, int content, int partition, int came) {
      events.add(new Event(id, content, partition, endAt(WINDOWS, partition), came));
      cutSoundly();
    }

    int endAt(int boundary, int partition) {
      return (int)
          events.stream().filter(it -> it.partition == partition && it.came < boundary).count();
    }

    void cutSoundly() {
      for (int at = 0; at <= WINDOWS; at++) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
          cuts[at][partition] = new CutPlace(endAt(at, partition), CutDoubt.NONE);
        }
      }
    }

    /** Nobody sees the boundaries between two others, and their cuts fall anywhere. */
    void miss(int seen, int seenAgain, int partition, Random random) {
      int least = endAt(seen, partition);
      int most = endAt(seenAgain, partition);
      int[] guesses = random.ints(seenAgain - seen - 1, least, most + 1).sorted().toArray();
      for (int i = 0; i < guesses.length; i++) {
        cuts[seen + 1 + i][partition] =
            new CutPlace(guesses[i], CutDoubt.of(least, guesses[i], most));
      }
    }

    /** A transaction is open from one boundary until just before another. */
    void holdBack(int opened, int closed, int partition) {
      int stable = endAt(opened, partition);
      for (int at = opened + 1; at < closed; at++) {
        cuts[at][partition] = new CutPlace(stable, new CutDoubt(0, endAt(at, partition) - stable));
      }
    }

    int cutInto(Event event) {
      return IntStream.range(0, WINDOWS)
          .filter(at -> event.offset < cuts[at + 1][event.partition].offset())
          .findFirst()
          .orElseThrow();
    }

    List<Event> inOrderOf(ToIntFunction<Event> window) {
      return events.stream()
          .sorted(Comparator.comparingInt(window).thenComparingInt(Event::partition))
          .toList();
    }

    List<Event> trulyKept(int within) {
      Map<Integer, Integer> last = new HashMap<>();
      List<Event> kept = new ArrayList<>();
      for (Event event : inOrderOf(Event::came)) {
        Integer before = last.put(event.id, event.came);
        if (before == null || before < event.came - within) {
          kept.add(event);
        }
      }
      return kept;
    }

    /** As a reader that forgets every id as soon as it may, and has none from before a time. */
    List<Event> kept(int within, long heldFrom) {
      CopyJudge judge = new CopyJudge(this, within);
      Map<Integer, Event> last = new HashMap<>();
      List<Event> kept = new ArrayList<>();
      for (Event event : inOrderOf(this::cutInto)) {
        long oldest = Math.max(heldFrom, judge.begin(cutInto(event), heldFrom));
        last.values().removeIf(it -> cutInto(it) < oldest);
        Event before = last.put(event.id, event);
        if (before == null || !judge.isCopy(cutInto(before))) {
          kept.add(event);
        }
        boolean isInDoubt =
            before == null
                ? judge.lacksIds()
                : judge.isInDoubt(cutInto(before), before.content == event.content);
        inDoubt[cutInto(event)] += isInDoubt ? 1 : 0;
      }
      return kept;
    }

    WindowEdges edgesOf(int from, int to) {
      return IntStream.range(from, to)
          .mapToObj(
              at ->
                  new WindowEdges(false, doubtAt(at), doubtAt(at + 1)).droppingCopies(inDoubt[at]))
          .reduce(WindowEdges::then)
          .orElseThrow();
    }

    private CutDoubt doubtAt(int boundary) {
      return Stream.of(cuts[boundary]).map(CutPlace::doubt).reduce(CutDoubt.NONE, CutDoubt::plus);
    }

    @Override
    public long firstMs() {
      return 0;
    }

    @Override
    public long startOf(long timeMs) {
      return timeMs;
    }

    @Override
    public long endOf(long windowMs) {
      return windowMs + 1;
    }

    @Override
    public List<CutPlace> cutsAt(long boundaryMs) {
      return boundaryMs > WINDOWS ? List.of() : List.of(cuts[(int) boundaryMs]);
    }
  }

  @Test
  void everyRangeAllowsForTheTruthWhereverUnsoundCutsFall() {
    int wrongWithoutCopies = 0;
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      Log log = randomLog(random);
      int within = 1 + random.nextInt(8);
      List<Event> kept = log.kept(within, 0);
      Map<Event, Integer> windows = new HashMap<>();
      kept.forEach(event -> windows.put(event, log.cutInto(event)));
      List<Event> truth = log.trulyKept(within);
      for (int from = 0; from < WINDOWS; from++) {
        for (int to = from + 1; to <= WINDOWS; to++) {
          List<List<Integer>> said = recordsIn(kept, windows::get, from, to);
          List<List<Integer>> real = recordsIn(truth, Event::came, from, to);
          WindowEdges edges = log.edgesOf(from, to);
          boolean holds =
              beyond(real, said) <= edges.mayLack() && beyond(said, real) <= edges.mayHoldExtra();
          assertThat(holds).as("seed %d, from %d to %d", seed, from, to).isTrue();
          wrongWithoutCopies += beyond(real, said) > edges.withCopies(0).mayLack() ? 1 : 0;
        }
      }
    }
    assertThat(wrongWithoutCopies).isGreaterThan(1000);
  }

  private static Log randomLog(Random random) {
    Log log = new Log();
    int ids = 1 + random.nextInt(6);
    int contents = 1 + random.nextInt(3);
    random
        .ints(2 + random.nextInt(12), 0, WINDOWS)
        .sorted()
        .forEach(
            came ->
                log.add(
                    random.nextInt(ids),
                    random.nextInt(contents),
                    random.nextInt(PARTITIONS),
                    came));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      for (int from = random.nextInt(8); from < WINDOWS - 1; ) {
        int to = Math.min(WINDOWS, from + 2 + random.nextInt(10));
        if (random.nextBoolean()) {
          log.miss(from, to, partition, random);
        } else {
          log.holdBack(from, to, partition);
        }
        from = to + random.nextInt(16);
      }
    }
    return log;
  }

  private static List<List<Integer>> recordsIn(
      List<Event> events, ToIntFunction<Event> window, int from, int to) {
    return events.stream()
        .filter(it -> from <= window.applyAsInt(it) && window.applyAsInt(it) < to)
        .map(it -> List.of(it.id, it.content))
        .toList();
  }

  private static int beyond(List<List<Integer>> some, List<List<Integer>> others) {
    List<List<Integer>> left = new ArrayList<>(some);
    others.forEach(left::remove);
    return left.size();
  }

  @Test
  void anOutageThatIsShorterThanWithinLeavesPlainRetriesBeyondDoubt() {
    Log log = new Log();
    for (int at = 0; at < WINDOWS - 1; at++) {
      log.add(at, 0, 0, at);
      log.add(at, 0, 1, at + 1);
    }
    IntStream.range(0, PARTITIONS).forEach(partition -> log.miss(8, 13, partition, new Random(1)));

    assertThat(log.kept(8, 0)).hasSize(WINDOWS - 1);
    assertThat(log.edgesOf(0, WINDOWS).isSound()).isTrue();
    assertThat(log.edgesOf(0, 10).isSound()).isFalse();
  }

  @Test
  void aNewIdIsInDoubtIfOlderOnesThatItMightRepeatAreGone() {
    Log log = new Log();
    log.add(1, 0, 0, 2);
    log.add(2, 0, 0, 4);
    log.add(3, 0, 0, 22);
    log.holdBack(3, 16, 0);

    log.kept(2, 10);

    assertThat(log.inDoubt[15]).isOne();
    assertThat(log.inDoubt[22]).isZero();
  }
}
