package dev.weir.core.control;

import dev.weir.core.job.Stratum;
import dev.weir.core.sample.PpsReservoir;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What one shard's merger tells the readers, once a window: the reservoir that each stratum needs
 * in each reader. Capacities do not depend on the event rate, so a plan made before a burst is
 * right during it.
 */
public final class SamplePlan {

  /** One stratum's reservoirs, by channel. The terms are those of {@link PpsReservoir#resize}. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried to the constructor.
  public record Entry(Stratum stratum, float[] capacities, float[] meanSizes) {}

  /** Written first. It is large so that no plan passes for a ledger, which begins with a count. */
  private static final int VERSION = 300;

  private final long settledBeforeMs;
  private final long graceMs;
  private final long[] partitionEvents;
  private final boolean areKeysHashed;
  private final int channels;
  private final long[] hashes;

  /** For each hash: a capacity and a mean size for each channel. */
  private final float[] values;

  private SamplePlan(
      long settledBeforeMs,
      long graceMs,
      long[] partitionEvents,
      boolean areKeysHashed,
      int channels,
      long[] hashes,
      float[] values) {
    this.settledBeforeMs = settledBeforeMs;
    this.graceMs = graceMs;
    this.partitionEvents = partitionEvents;
    this.areKeysHashed = areKeysHashed;
    this.channels = channels;
    this.hashes = hashes;
    this.values = values;
  }

  public static SamplePlan of(
      long[] partitionEvents, boolean areKeysHashed, int channels, List<Entry> entries) {
    List<Entry> sorted =
        entries.stream().sorted(Comparator.comparingLong(e -> e.stratum().hash())).toList();
    long[] hashes = sorted.stream().mapToLong(entry -> entry.stratum().hash()).toArray();
    float[] values = new float[hashes.length * stride(channels)];
    int at = 0;
    for (Entry entry : sorted) {
      for (int channel = 0; channel < channels; channel++) {
        values[at++] = entry.capacities()[channel];
        values[at++] = entry.meanSizes()[channel];
      }
    }
    return new SamplePlan(0, 0, partitionEvents, areKeysHashed, channels, hashes, values);
  }

  private static int stride(int channels) {
    return 2 * channels;
  }

  public SamplePlan settledBefore(long windowMs) {
    return new SamplePlan(
        windowMs, graceMs, partitionEvents, areKeysHashed, channels, hashes, values);
  }

  public SamplePlan withGrace(long ms) {
    return new SamplePlan(
        settledBeforeMs, ms, partitionEvents, areKeysHashed, channels, hashes, values);
  }

  public PlanSummary summary(int shard) {
    List<Long> events = shard == 0 ? Arrays.stream(partitionEvents).boxed().toList() : List.of();
    return new PlanSummary(
        shard, settledBeforeMs, graceMs, areKeysHashed ? strata() : -strata(), events);
  }

  /** Every window of the shard that starts before this is published, and needs no more reading. */
  public long settledBeforeMs() {
    return settledBeforeMs;
  }

  /** The events in each partition in the window from which the plan was made. */
  public long[] partitionEvents() {
    return partitionEvents.clone();
  }

  /**
   * Sets a reservoir to a share of its planned capacity. Returns false if the plan does not know
   * the stratum.
   */
  boolean size(PpsReservoir reservoir, Stratum stratum, int channel, float share) {
    int index = Arrays.binarySearch(hashes, stratum.hash());
    if (index < 0) {
      return false;
    }
    int at = index * stride(channels) + 2 * channel;
    reservoir.resize(values[at] * share, values[at + 1]);
    return true;
  }

  int channels() {
    return channels;
  }

  int strata() {
    return hashes.length;
  }

  /** Whether each of the shard's strata had nearly all its events in one partition. */
  boolean areKeysHashed() {
    return areKeysHashed;
  }

  public byte[] toBytes() {
    WireWriter out =
        new WireWriter().number(VERSION).number(settledBeforeMs).number(partitionEvents.length);
    Arrays.stream(partitionEvents).forEach(out::number);
    out.flag(areKeysHashed).number(graceMs).number(channels).number(hashes.length);
    Arrays.stream(hashes).forEach(out::word);
    for (float value : values) {
      out.shortReal(value);
    }
    return out.seal();
  }

  public static Optional<SamplePlan> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static SamplePlan read(WireReader in) {
    long settledBeforeMs = in.number();
    long[] partitionEvents = new long[in.count()];
    Arrays.setAll(partitionEvents, partition -> in.number());
    boolean areKeysHashed = in.flag();
    long graceMs = in.number();
    int channels = in.integer();
    long[] hashes = new long[in.count()];
    Arrays.setAll(hashes, index -> in.word());
    long floats = hashes.length * 2L * channels;
    if (channels <= 0 || Float.BYTES * floats != in.remaining() - Integer.BYTES) {
      return null;
    }
    float[] values = new float[(int) floats];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.shortReal();
    }
    return new SamplePlan(
        settledBeforeMs, graceMs, partitionEvents, areKeysHashed, channels, hashes, values);
  }
}
