package dev.weir.core.sample;

import dev.weir.core.estimate.RatioEstimator;
import dev.weir.core.exchange.ColumnRole;
import dev.weir.core.exchange.RunBlock;
import dev.weir.core.job.CompiledJob;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the columns of a run of strata whose events were all decoded, and says what they mean.
 * The first are the terms' sums, each under its term's number. Term 0 counts every event.
 */
public final class CertainCells {

  private final CompiledJob compiled;
  private final int[] channels;
  private final int[] largest;
  private final int firstExtreme;
  private final int home;

  public CertainCells(CompiledJob compiled) {
    this.compiled = compiled;
    channels = compiled.terms().stream().mapToInt(CompiledJob.Term::channel).toArray();
    largest = new int[channels.length];
    int next = channels.length;
    for (int term = 0; term < channels.length; term++) {
      largest[term] = channels[term] == 0 ? -1 : next++;
    }
    firstExtreme = next;
    home = next + 2 * compiled.extremes().size();
  }

  public int terms() {
    return channels.length;
  }

  /** The most that one event added to a term, and at least 0. A count has no such column: -1. */
  public int largest(int term) {
    return largest[term];
  }

  /** One of the job's {@linkplain CompiledJob#extremes extremes}, oriented so that more wins. */
  public int extreme(int index) {
    return firstExtreme + 2 * index;
  }

  /** 1 if that has a value, and otherwise 0. */
  public int hasExtreme(int index) {
    return extreme(index) + 1;
  }

  /** The partition that has most of the stratum's events, if any has. */
  public int home() {
    return home;
  }

  public int eventsAtHome() {
    return home + 1;
  }

  /** How many times 2^64 must be added to a term's sum. */
  public int carries(int term) {
    return home + 2 + term;
  }

  public int columns() {
    return carries(terms());
  }

  /** An empty block with these columns. */
  public RunBlock newBlock() {
    ColumnRole[] roles = new ColumnRole[columns()];
    Arrays.fill(roles, ColumnRole.PLAIN);
    for (int term = 0; term < terms(); term++) {
      roles[term] =
          largest[term] < 0 ? ColumnRole.COUNT : ColumnRole.sumWithLargestIn(largest[term]);
    }
    roles[home] = ColumnRole.LABEL;
    roles[eventsAtHome()] = ColumnRole.COUNT;
    return new RunBlock(List.of(roles));
  }

  /** A term's sum among one stratum's cells, rounded if it is over 2^53. */
  public double value(long[] cells, int term) {
    return (double) cells[term] + 0x1p64 * (double) cells[carries(term)];
  }

  /** Hands one stratum's cells over to what can also hold sampled events. */
  public void addTo(long[] cells, RatioEstimator[] byTerm, MinMaxTable[] byExtreme) {
    boolean isPeeked = compiled.job().peek();
    double events = value(cells, 0);
    for (int term = 0; term < byTerm.length; term++) {
      int channel = channels[term];
      double value = value(cells, term);
      double size = isPeeked ? value(cells, channel) : events * compiled.capOfEvent(channel);
      // With a peek each value is its size or 0. Without, they are taken to be equal, for planning.
      boolean isAllOrNothing = channel == 0 || isPeeked || size == 0;
      byTerm[term].addCertain(value, size, isAllOrNothing ? 0 : value * (size - value) / size);
      byTerm[term].noteEvent(
          channel == 0 || events == 0 ? Math.min(1, value) : (double) cells[largest[term]]);
    }
    for (int index = 0; index < byExtreme.length; index++) {
      if (cells[hasExtreme(index)] != 0) {
        byExtreme[index].add(BreakdownLabel.NONE, cells[extreme(index)]);
      }
    }
  }
}
