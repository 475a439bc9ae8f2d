package dev.weir.core.merge;

import dev.weir.core.estimate.PartitionSample;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;

/**
 * The samples of all the partitions that skipped offsets in a window, with their slots in a row.
 */
final class BlockSamples {

  private final List<PartitionSample> samples = new ArrayList<>();

  /** For each slot, its sample's place in {@link #samples}. */
  private final List<Integer> owners = new ArrayList<>();

  /** Adds a partition that skipped some offsets and read others. */
  PartitionSample add(List<Partial> partials) {
    List<PartitionSample.Stretch> stretches = new ArrayList<>();
    for (Partial partial : partials) {
      long offsets = partial.span().to() - partial.span().from();
      long skipped = partial.counts().unopened().events();
      stretches.add(new PartitionSample.Stretch(offsets, skipped, partial.opened()));
    }
    PartitionSample sample = new PartitionSample(stretches, slots());
    while (slots() < sample.endSlot()) {
      owners.add(samples.size());
    }
    samples.add(sample);
    return sample;
  }

  int size() {
    return samples.size();
  }

  PartitionSample get(int number) {
    return samples.get(number);
  }

  int slots() {
    return owners.size();
  }

  /** The number of the sample to which a slot belongs. */
  int ownerOf(int slot) {
    return owners.get(slot);
  }

  /** The {@linkplain PartitionSample#exposure exposure}, on average over the skipped offsets. */
  double exposure() {
    return samples.stream().mapToDouble(sample -> sample.exposure() * sample.skipped()).sum()
        / samples.stream().mapToDouble(PartitionSample::skipped).sum();
  }
}
