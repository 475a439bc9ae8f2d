package dev.weir.core.control;

import dev.weir.core.job.Stratum;
import dev.weir.core.sample.Reservoir;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What one shard's merger tells the readers, once a window: the reservoir that each stratum needs
 * in each partition. Capacities do not depend on the event rate, so a plan made before a burst is
 * right during it.
 */
public final class Plan {

  /**
   * One stratum's reservoirs, by channel. The terms are those of {@link Reservoir#resize}.
   *
   * @param mostEvents its events in its fullest partition, which shows whether keys are hashed
   */
  @SuppressWarnings("ArrayRecordComponent") // Only carried to the constructor.
  public record Entry(
      Stratum stratum, float[] capacities, float[] meanSizes, float boost, float mostEvents) {}

  private final long settledBeforeMs;
  private final long[] partitionEvents;
  private final int channels;
  private final long[] hashes;

  /** For each hash: the boost, a capacity and a mean size for each channel, and the most events. */
  private final float[] values;

  private Plan(
      long settledBeforeMs, long[] partitionEvents, int channels, long[] hashes, float[] values) {
    this.settledBeforeMs = settledBeforeMs;
    this.partitionEvents = partitionEvents;
    this.channels = channels;
    this.hashes = hashes;
    this.values = values;
  }

  public static Plan of(long[] partitionEvents, int channels, List<Entry> entries) {
    List<Entry> sorted =
        entries.stream().sorted(Comparator.comparingLong(e -> e.stratum().hash())).toList();
    long[] hashes = sorted.stream().mapToLong(entry -> entry.stratum().hash()).toArray();
    float[] values = new float[hashes.length * stride(channels)];
    int at = 0;
    for (Entry entry : sorted) {
      values[at++] = entry.boost();
      for (int channel = 0; channel < channels; channel++) {
        values[at++] = entry.capacities()[channel];
        values[at++] = entry.meanSizes()[channel];
      }
      values[at++] = entry.mostEvents();
    }
    return new Plan(0, partitionEvents, channels, hashes, values);
  }

  private static int stride(int channels) {
    return 2 + 2 * channels;
  }

  public Plan settledBefore(long windowMs) {
    return new Plan(windowMs, partitionEvents, channels, hashes, values);
  }

  /** Every window of the shard that starts before this is published, and needs no more reading. */
  public long settledBeforeMs() {
    return settledBeforeMs;
  }

  /** The events in each partition in the window from which the plan was made. */
  public long[] partitionEvents() {
    return partitionEvents.clone();
  }

  /** Sizes a reservoir at a share of its planned capacity, unless the stratum is new. */
  boolean size(Reservoir reservoir, Stratum stratum, int channel, float share) {
    int index = Arrays.binarySearch(hashes, stratum.hash());
    if (index < 0) {
      return false;
    }
    int at = index * stride(channels);
    int own = at + 1 + 2 * channel;
    reservoir.resize(values[own] * share, values[own + 1], values[at]);
    return true;
  }

  int channels() {
    return channels;
  }

  /** The sum, over all strata, of each one's events in its fullest partition. */
  double eventsInFullestPartitions() {
    double events = 0;
    for (int at = stride(channels) - 1; at < values.length; at += stride(channels)) {
      events += values[at];
    }
    return events;
  }

  public byte[] toBytes() {
    Out out = new Out().number(settledBeforeMs).number(partitionEvents.length);
    Arrays.stream(partitionEvents).forEach(out::number);
    out.number(channels).number(hashes.length);
    Arrays.stream(hashes).forEach(out::word);
    for (float value : values) {
      out.shortReal(value);
    }
    return out.seal();
  }

  public static Optional<Plan> parse(byte[] bytes) {
    return In.parse(bytes, Plan::read);
  }

  private static Plan read(In in) {
    long settledBeforeMs = in.number();
    long[] partitionEvents = new long[in.count()];
    Arrays.setAll(partitionEvents, partition -> in.number());
    int channels = in.integer();
    long[] hashes = new long[in.count()];
    Arrays.setAll(hashes, index -> in.word());
    long floats = hashes.length * (2 + 2L * channels);
    if (channels <= 0 || Float.BYTES * floats != in.remaining() - Integer.BYTES) {
      return null;
    }
    float[] values = new float[(int) floats];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.shortReal();
    }
    return new Plan(settledBeforeMs, partitionEvents, channels, hashes, values);
  }
}
