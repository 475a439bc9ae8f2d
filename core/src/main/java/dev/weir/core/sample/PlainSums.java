package dev.weir.core.sample;

import dev.weir.core.aggregate.ExtremeColumn;
import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupColumn;
import dev.weir.core.aggregate.StateColumn;
import dev.weir.core.aggregate.SumColumn;
import dev.weir.core.estimate.RatioEstimator;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What events that were all decoded add up to, as flat columns by stratum number. It is all that a
 * reader, a partial or a merger holds of a small stratum: 36 bytes, for a count and one sum.
 */
public final class PlainSums implements GroupColumn {
  private final CompiledJob compiled;

  /** By term. The first counts every event. */
  private final SumColumn[] values;

  /** By term, the most that one event added. Null for a count. */
  private final ExtremeColumn[] largest;

  private final ExtremeColumn[] extremes;
  private final StateColumn[] states;

  // The partition that has most of a stratum's events, if any has, and its events there.
  private int[] homes = {};
  private long[] eventsAtHome = {};

  /** The column that {@link #read} has in hand. */
  private long[] incoming = {};

  public PlainSums(CompiledJob compiled) {
    this.compiled = compiled;
    values = compiled.terms().stream().map(term -> new SumColumn()).toArray(SumColumn[]::new);
    largest =
        compiled.terms().stream()
            .map(term -> term.channel() == 0 ? null : new ExtremeColumn(Aggregate.Kind.MAX))
            .toArray(ExtremeColumn[]::new);
    extremes =
        compiled.extremes().stream()
            .map(extreme -> new ExtremeColumn(extreme.aggregate().kind()))
            .toArray(ExtremeColumn[]::new);
    states =
        Stream.<StateColumn[]>of(values, largest, extremes)
            .flatMap(Arrays::stream)
            .filter(Objects::nonNull)
            .toArray(StateColumn[]::new);
  }

  @Override
  public void reserve(int strata) {
    if (strata > homes.length) {
      homes = FlatArrays.reserve(homes, strata);
      eventsAtHome = FlatArrays.reserve(eventsAtHome, homes.length);
      for (StateColumn state : states) {
        state.reserve(homes.length);
      }
    }
  }

  /** Begins a stratum, whose home is the partition of its first event. */
  void begin(int stratum, int partition) {
    reserve(stratum + 1);
    homes[stratum] = partition;
  }

  /** Adds an event, given what it adds to each term. */
  void add(int stratum, long[] byTerm, int partition) {
    for (int term = 0; term < byTerm.length; term++) {
      addToTerm(stratum, term, byTerm[term], byTerm[term]);
    }
    eventsAtHome[stratum] += homes[stratum] == partition ? byTerm[0] : 0;
  }

  /** Adds some events that each count, given their strata and what they add to each term. */
  void addAll(int[] strata, long[][] byTerm, int count, int partition) {
    for (int term = 0; term < byTerm.length; term++) {
      values[term].add(strata, byTerm[term], count);
      if (largest[term] != null) {
        largest[term].add(strata, byTerm[term], count);
      }
    }
    for (int i = 0; i < count; i++) {
      eventsAtHome[strata[i]] += ((homes[strata[i]] ^ partition) - 1) >>> 31;
    }
  }

  private void addToTerm(int stratum, int term, long sum, long largestEvent) {
    values[term].add(stratum, sum);
    if (largest[term] != null) {
      largest[term].add(stratum, largestEvent);
    }
  }

  /** Takes over a cell that {@linkplain StratumCell#isPlain is plain}. */
  void add(int stratum, StratumCell cell) {
    for (int term = 0; term < values.length; term++) {
      RatioEstimator whole = cell.estimators[term];
      addToTerm(stratum, term, (long) whole.decodedValue(), (long) whole.largest());
    }
    for (int i = 0; i < extremes.length; i++) {
      ExtremeColumn column = extremes[i];
      Aggregate aggregate = compiled.extremes().get(i).aggregate();
      cell.extremes[i].forEach((labels, value) -> column.add(stratum, aggregate.oriented(value)));
    }
    eventsAtHome[stratum] += cell.eventsAtHome;
  }

  /** Hands a stratum's events over to what can also hold sampled ones. */
  public void addTo(int stratum, RatioEstimator[] byTerm, MinMaxTable[] byExtreme) {
    double events = events(stratum);
    for (int term = 0; term < byTerm.length; term++) {
      int channel = compiled.terms().get(term).channel();
      double value = value(stratum, term);
      double size = size(stratum, channel);
      // With a peek each value is its size or 0. Without, they are taken to be equal, for planning.
      boolean isAllOrNothing = channel == 0 || compiled.job().peek() || size == 0;
      byTerm[term].addCertain(value, size, isAllOrNothing ? 0 : value * (size - value) / size);
      byTerm[term].noteEvent(
          channel == 0 || events == 0 ? Math.min(1, value) : (double) largest[term].units(stratum));
    }
    for (int i = 0; i < extremes.length; i++) {
      if (extremes[i].has(stratum)) {
        Aggregate aggregate = compiled.extremes().get(i).aggregate();
        byExtreme[i].add(BreakdownLabel.NONE, aggregate.oriented(extremes[i].units(stratum)));
      }
    }
  }

  /** Adds the first strata of some other sums, each to the stratum that has its place in a list. */
  public void merge(int[] strata, int count, PlainSums other) {
    for (int term = 0; term < values.length; term++) {
      values[term].mergeFirst(strata, count, other.values[term]);
      if (largest[term] != null) {
        largest[term].mergeFirst(strata, count, other.largest[term]);
      }
    }
    for (int i = 0; i < extremes.length; i++) {
      extremes[i].mergeFirst(strata, count, other.extremes[i]);
    }
    for (int i = 0; i < count; i++) {
      vote(strata[i], other.homes[i], other.eventsAtHome[i]);
    }
  }

  /** The count is never too high, and is right if one partition has nearly all the events. */
  private void vote(int stratum, int partition, long votes) {
    if (partition == homes[stratum]) {
      eventsAtHome[stratum] += votes;
    } else if (votes > eventsAtHome[stratum]) {
      homes[stratum] = partition;
      eventsAtHome[stratum] = votes;
    }
  }

  void write(int[] strata, WireWriter out) {
    for (SumColumn column : values) {
      column.write(strata, strata.length, out);
    }
    for (ExtremeColumn column : extremes) {
      column.write(strata, strata.length, out);
    }
    // Most strata have one event, which is at home and is their largest.
    int[] repeated = withSeveralEvents(strata);
    long[] gathered = new long[strata.length];
    writeHomes(strata, gathered, out);
    writeEventsAtHome(repeated, gathered, out);
    for (ExtremeColumn column : largest) {
      if (column != null) {
        writeLargest(column, repeated, gathered, out);
      }
    }
  }

  private int[] withSeveralEvents(int[] strata) {
    int[] found = new int[strata.length];
    int count = 0;
    for (int stratum : strata) {
      found[count] = stratum;
      count += (int) (Double.doubleToRawLongBits(1 - events(stratum)) >>> 63);
    }
    return Arrays.copyOf(found, count);
  }

  private void writeHomes(int[] strata, long[] gathered, WireWriter out) {
    for (int i = 0; i < strata.length; i++) {
      gathered[i] = homes[strata[i]];
    }
    out.numbers(gathered, strata.length);
  }

  private void writeEventsAtHome(int[] strata, long[] gathered, WireWriter out) {
    for (int i = 0; i < strata.length; i++) {
      gathered[i] = eventsAtHome[strata[i]];
    }
    out.numbers(gathered, strata.length);
  }

  private static void writeLargest(
      ExtremeColumn column, int[] strata, long[] gathered, WireWriter out) {
    for (int i = 0; i < strata.length; i++) {
      gathered[i] = column.units(strata[i]);
    }
    out.numbers(gathered, strata.length);
  }

  /** Replaces its first strata with so many as {@link #write} wrote. */
  public void read(int count, WireReader in) {
    reserve(count);
    incoming = FlatArrays.reserve(incoming, count + 1);
    for (SumColumn sums : values) {
      sums.read(count, in);
    }
    for (ExtremeColumn extreme : extremes) {
      extreme.clear();
      for (int i = 0; i < count; i++) {
        if (in.flag()) {
          extreme.add(i, in.number());
        }
      }
    }
    int withSeveral = readHomes(count, in);
    in.numbers(incoming, withSeveral);
    readEventsAtHome(count);
    for (int term = 0; term < largest.length; term++) {
      if (largest[term] != null) {
        in.numbers(incoming, withSeveral);
        readLargest(values[term], largest[term], count);
      }
    }
  }

  /** Gives the number of strata that have several events. */
  private int readHomes(int count, WireReader in) {
    in.numbers(incoming, count);
    int withSeveral = 0;
    for (int i = 0; i < count; i++) {
      homes[i] = Math.toIntExact(incoming[i]);
      withSeveral -= ifSeveralEvents(i);
    }
    return withSeveral;
  }

  private void readEventsAtHome(int count) {
    for (int i = 0, next = 0; i < count; i++) {
      int ifSeveral = ifSeveralEvents(i);
      eventsAtHome[i] = (incoming[next] & ifSeveral) | (values[0].units(i) & ~ifSeveral);
      next -= ifSeveral;
    }
  }

  private void readLargest(SumColumn sums, ExtremeColumn into, int count) {
    for (int i = 0, next = 0; i < count; i++) {
      int ifSeveral = ifSeveralEvents(i);
      into.set(i, (incoming[next] & ifSeveral) | (sums.units(i) & ~ifSeveral));
      next -= ifSeveral;
    }
  }

  /** All ones or 0, in place of a branch that could not be predicted. */
  private int ifSeveralEvents(int stratum) {
    return (int) ((1 - values[0].units(stratum)) >> (Long.SIZE - 1));
  }

  public double events(int stratum) {
    return value(stratum, 0);
  }

  public double value(int stratum, int term) {
    return values[term].value(stratum);
  }

  /** The sizes that a peek would have found for a stratum's events in a channel. */
  double size(int stratum, int channel) {
    return compiled.job().peek()
        ? value(stratum, channel)
        : events(stratum) * compiled.cap(channel);
  }

  /** The column of one of the job's {@linkplain CompiledJob#extremes extremes}. */
  public StateColumn extreme(int index) {
    return extremes[index];
  }

  public int home(int stratum) {
    return homes[stratum];
  }

  public long eventsAtHome(int stratum) {
    return eventsAtHome[stratum];
  }

  @Override
  public void retain(int[] kept) {
    FlatArrays.retain(homes, 1, kept);
    FlatArrays.retain(eventsAtHome, kept);
    Arrays.stream(states).forEach(state -> state.retain(kept));
  }

  /** The heap that one stratum takes. */
  public int bytesEach() {
    return Integer.BYTES + Long.BYTES * (1 + states.length);
  }

  @Override
  public long bytes() {
    return (long) bytesEach() * homes.length;
  }
}
