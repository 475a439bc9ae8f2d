package dev.weir.engine.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Swaps partitions of like load between the readers of a zone, so that each reads from few brokers.
 * A reader keeps connections to its brokers, fetches from each, and reads each one's clock. Few is
 * not one: a broker's pause would then stop a whole reader, which could not catch up.
 *
 * <p>Each reader is given some <i>home</i> brokers, and its partitions from any other are
 * <i>strays</i>. Every swap leaves fewer strays, and none raises the zone's peak load, unless that
 * stays within 1.5% of the mean. A swap is free if no more partitions change hands than would
 * anyway. Others are made only for a <i>crowded</i> reader, which has over twice the brokers that
 * it should. See journal/decisions/a-thousand-nodes.md.
 *
 * <p>Further swaps then even a reader's partitions out over its homes, since one connection carries
 * all that it takes from a broker. See journal/decisions/even-links.md.
 */
final class BrokerGathering {

  static final int NONE = -1;

  /**
   * With four, one link carried half of a reader's input, and idle readers skipped. See
   * journal/runs/full-size-on-the-new-path.md.
   */
  private static final int FEW_BROKERS = 16;

  /** Gathering a crowded reader all the way would move many partitions for its last brokers. */
  private static final double NEAR_ENOUGH = 1.5;

  private static final double MOST_CHANGE_OF_LOAD = 0.015;

  /** The group's leader must finish well within its session, however many partitions there are. */
  private static final int MOST_TRIED_OF_A_BROKER = 256;

  private static final int PASSES = 3;

  private static final class Reader {
    final List<Integer> partitions = new ArrayList<>();

    /** How many of them each broker leads. */
    final Map<Integer, Integer> brokers = new HashMap<>();

    final BitSet homes = new BitSet();
    int wantedBrokers;
    boolean isCrowded;
    double load;
    double leastLoad;
    double mostLoad;

    int ledBy(int broker) {
      return brokers.getOrDefault(broker, 0);
    }

    /** The most of its partitions that one broker need lead. */
    int fairCount() {
      return (partitions.size() + homes.cardinality() - 1) / Math.max(1, homes.cardinality());
    }

    /** Whether a broker leads so many of its partitions that a stray, or a move, costs less. */
    boolean leansOn(int broker) {
      return ledBy(broker) > 2 * fairCount();
    }
  }

  private final double[] loads;
  private final int[] readerOf;
  private final int[] lastReaderOf;
  private final Reader[] readers;

  /** By partition. Brokers are numbered from 0 here. */
  private final int[] brokerOf;

  private final List<List<Integer>> ledBy = new ArrayList<>();

  /**
   * Takes a balanced placement. All arrays but the capacities are by partition.
   *
   * @param leaders brokers' ids, or {@link #NONE}
   * @param readerOf {@link #NONE} for a partition of another zone. {@link #gather} changes it.
   * @param lastReaderOf {@link #NONE} if none of these readers has been reading it
   */
  BrokerGathering(
      double[] loads, double[] capacities, int[] leaders, int[] readerOf, int[] lastReaderOf) {
    this.loads = loads;
    this.readerOf = readerOf;
    this.lastReaderOf = lastReaderOf;
    readers = new Reader[capacities.length];
    Arrays.setAll(readers, number -> new Reader());
    brokerOf = new int[loads.length];
    Map<Integer, Integer> numbers = new HashMap<>();
    for (int p = 0; p < loads.length; p++) {
      if (readerOf[p] != NONE) {
        readers[readerOf[p]].load += loads[p];
      }
      if (readerOf[p] != NONE && leaders[p] != NONE) {
        if (numbers.putIfAbsent(leaders[p], ledBy.size()) == null) {
          ledBy.add(new ArrayList<>());
        }
        brokerOf[p] = numbers.get(leaders[p]);
        ledBy.get(brokerOf[p]).add(p);
        give(p, readerOf[p]);
      }
    }
    setLimits(capacities);
  }

  private void setLimits(double[] capacities) {
    double total = Arrays.stream(readers).mapToDouble(reader -> reader.load).sum();
    double nearlyEven = (1 + MOST_CHANGE_OF_LOAD) * total / Arrays.stream(capacities).sum();
    double peak =
        IntStream.range(0, readers.length)
            .mapToDouble(number -> readers[number].load / capacities[number])
            .reduce(nearlyEven, Math::max);
    for (int number = 0; number < readers.length; number++) {
      Reader reader = readers[number];
      double room =
          Math.min(MOST_CHANGE_OF_LOAD * reader.load, peak * capacities[number] - reader.load);
      reader.leastLoad = (1 - MOST_CHANGE_OF_LOAD) * reader.load;
      reader.mostLoad = reader.load + Math.max(0, room);
      reader.wantedBrokers =
          Math.max(FEW_BROKERS, 1 + (int) Math.ceil(ledBy.size() * reader.load / total));
    }
  }

  /**
   * Makes the swaps.
   *
   * @param mayUnsettle false for only free swaps, as while readers are fewer than they were
   */
  void gather(boolean mayUnsettle) {
    if (ledBy.size() <= FEW_BROKERS) {
      Arrays.stream(readers).forEach(reader -> reader.homes.set(0, ledBy.size()));
    } else {
      sendStraysHome(mayUnsettle);
    }
    for (int pass = 0; pass < PASSES; pass++) {
      Arrays.stream(readers).forEach(reader -> evenOut(reader, mayUnsettle));
    }
  }

  private void evenOut(Reader reader, boolean mayUnsettle) {
    int fair = reader.fairCount();
    for (int partition : List.copyOf(reader.partitions)) {
      if (reader.ledBy(brokerOf[partition]) > fair && readers[readerOf[partition]] == reader) {
        boolean unsettles = mayUnsettle && reader.leansOn(brokerOf[partition]);
        swap(
            partition,
            home -> reader.ledBy(home) < fair,
            other -> evenness(partition, other),
            unsettles);
      }
    }
  }

  /** Half of what a swap takes off the sum of the squares of all connections' partitions. */
  private int evenness(int partition, int other) {
    Reader from = readers[readerOf[partition]];
    Reader to = readers[readerOf[other]];
    int given = brokerOf[partition];
    int taken = brokerOf[other];
    return to.homes.get(given) || from.leansOn(given)
        ? from.ledBy(given) - from.ledBy(taken) + to.ledBy(taken) - to.ledBy(given) - 2
        : 0;
  }

  private void sendStraysHome(boolean mayUnsettle) {
    for (Reader reader : readers) {
      reader.isCrowded = mayUnsettle && reader.brokers.size() > 2 * reader.wantedBrokers;
    }
    chooseHomes();
    for (int pass = 0; pass < PASSES; pass++) {
      for (Reader reader : readers) {
        reader.partitions.stream()
            .filter(p -> !reader.homes.get(brokerOf[p]))
            .sorted(
                Comparator.comparingInt((Integer p) -> reader.brokers.get(brokerOf[p]))
                    .thenComparingInt(p -> brokerOf[p]))
            .toList()
            .forEach(this::swapAway);
      }
    }
  }

  /**
   * A reader that is not crowded keeps the brokers of the partitions that stay with it. Further
   * homes are the brokers that most lack readers.
   */
  private void chooseHomes() {
    double[] unread =
        ledBy.stream().mapToDouble(its -> its.stream().mapToDouble(p -> loads[p]).sum()).toArray();
    int[] vacancies = new int[readers.length];
    for (int number = 0; number < readers.length; number++) {
      Reader reader = readers[number];
      int open = 0;
      for (int p : reader.partitions) {
        if (reader.isCrowded || isMoving(p, number)) {
          open++;
        } else {
          reader.homes.set(brokerOf[p]);
          unread[brokerOf[p]] -= loads[p];
        }
      }
      int size = Math.max(1, reader.partitions.size());
      vacancies[number] = Math.min(open, (reader.wantedBrokers * open + size - 1) / size);
    }
    for (int number = 0; number < readers.length; number++) {
      Reader reader = readers[number];
      for (int left = vacancies[number]; left > 0; left--) {
        int neediest = NONE;
        for (int broker = 0; broker < unread.length; broker++) {
          if (!reader.homes.get(broker)
              && (neediest == NONE || unread[broker] > unread[neediest])) {
            neediest = broker;
          }
        }
        if (neediest != NONE) {
          reader.homes.set(neediest);
          unread[neediest] -= reader.load / reader.wantedBrokers;
        }
      }
    }
  }

  private boolean isMoving(int partition, int toReader) {
    return lastReaderOf[partition] != toReader;
  }

  /** Swaps a stray for a partition of one of its reader's homes, if another reader can. */
  private void swapAway(int stray) {
    Reader reader = readers[readerOf[stray]];
    boolean mayUnsettle =
        reader.isCrowded && reader.brokers.size() > NEAR_ENOUGH * reader.wantedBrokers;
    swap(stray, home -> true, other -> fewerStrays(stray, other), mayUnsettle);
  }

  private int fewerStrays(int stray, int other) {
    BitSet homes = readers[readerOf[other]].homes;
    return count(homes.get(brokerOf[stray])) + count(!homes.get(brokerOf[other]));
  }

  /**
   * Makes the best swap of a partition for one that some of its reader's homes lead, if any gains.
   */
  private void swap(
      int partition, IntPredicate isWanted, IntUnaryOperator gainFor, boolean mayUnsettle) {
    int from = readerOf[partition];
    int best = NONE;
    double bestWorth = 0;
    for (int home : readers[from].homes.stream().filter(isWanted).toArray()) {
      List<Integer> offered = ledBy.get(home);
      for (int i = 0; i < Math.min(offered.size(), MOST_TRIED_OF_A_BROKER); i++) {
        int other = offered.get((partition + i) % offered.size());
        double worth = worthOfSwap(partition, other, gainFor, mayUnsettle);
        if (worth > bestWorth) {
          best = other;
          bestWorth = worth;
        }
      }
    }
    if (best != NONE) {
      move(partition, readerOf[best]);
      move(best, from);
    }
  }

  /** 0 if it is not to be made. The gain counts most, then fewer moves, then like loads. */
  private double worthOfSwap(
      int partition, int other, IntUnaryOperator gainFor, boolean mayUnsettle) {
    int from = readerOf[partition];
    int to = readerOf[other];
    double shifted = loads[partition] - loads[other];
    if (from == to || !canTake(readers[from], -shifted) || !canTake(readers[to], shifted)) {
      return 0;
    }
    int moreMoves =
        count(isMoving(partition, to))
            + count(isMoving(other, from))
            - count(isMoving(partition, from))
            - count(isMoving(other, to));
    int gain = moreMoves > 0 && !mayUnsettle ? 0 : gainFor.applyAsInt(other);
    return gain <= 0
        ? 0
        : 8 * gain - moreMoves - Math.abs(shifted) / (loads[partition] + loads[other]);
  }

  private static int count(boolean condition) {
    return condition ? 1 : 0;
  }

  private static boolean canTake(Reader reader, double moreLoad) {
    return reader.load + moreLoad >= reader.leastLoad && reader.load + moreLoad <= reader.mostLoad;
  }

  private void move(int partition, int to) {
    Reader from = readers[readerOf[partition]];
    from.partitions.remove(Integer.valueOf(partition));
    from.brokers.compute(brokerOf[partition], (broker, led) -> led > 1 ? led - 1 : null);
    from.load -= loads[partition];
    readers[to].load += loads[partition];
    give(partition, to);
  }

  private void give(int partition, int reader) {
    readerOf[partition] = reader;
    readers[reader].partitions.add(partition);
    readers[reader].brokers.merge(brokerOf[partition], 1, Integer::sum);
  }
}
