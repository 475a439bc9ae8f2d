package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.ExactWindowAnswers;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Traffic that is unlike the reference load: groups of very unequal sizes, most of them small. */
final class SkewedTraffic {

  private static final int REGIONS = 4;
  private static final int BATCHES = 50;
  private static final int MEAN_RUN = 5;

  /** How the events are shared among the groups. Four groups in a row make a campaign. */
  enum Groups {
    /** By Zipf's law, from some thousands of events a window down to dozens. */
    FEW(52, 4, 10_000, group -> 1.0 / (group + 1)),
    /** The same, down to less than one. */
    MANY(1_500, 4, 10_000, group -> 1.0 / (group + 1)),
    /** One huge campaign, and 40 whose groups have about five events a window. */
    ONE_HUGE(164, 12, 40_000, group -> group < REGIONS ? 2_000 : 1);

    private final int count;
    private final int partitions;
    private final int events;

    @SuppressWarnings("ImmutableEnumChecker") // A pure function.
    private final IntToDoubleFunction weight;

    Groups(int count, int partitions, int events, IntToDoubleFunction weight) {
      this.count = count;
      this.partitions = partitions;
      this.events = events;
      this.weight = weight;
    }
  }

  /** How values depend on groups and on each other. */
  enum Mix {
    /** All events have one distribution, so any group may have the next large one. */
    ALIKE,
    /** Each group has its own scale, and its own weight of tail. */
    UNLIKE,
    /** The same, and events come in runs of one group with similar values. */
    RUNS,
    /** Alike, but every group takes a new name when the overload begins. */
    RENAMED
  }

  /** One kind of traffic. Its keys are either spread over the partitions, or hashed. */
  record Kind(PiecewisePowerLaw shape, Groups groups, Mix mix, boolean spread) {

    @Override
    public String toString() {
      String name = "%s %s %s %s".formatted(shape, groups, mix, spread ? "spread" : "hashed");
      return name.toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  private final Kind kind;
  private final SplittableRandom random;

  // By group.
  private final double[] weightsUpTo;
  private final int[] homes;
  private final double[] scales;
  private final double[] tailPowers;

  /** One seed decides what each group is like, and the other its events. */
  SkewedTraffic(Kind kind, long groupsSeed, long eventsSeed) {
    this.kind = kind;
    random = new SplittableRandom(eventsSeed);
    SplittableRandom ofGroups = new SplittableRandom(groupsSeed);
    int count = kind.groups().count;
    weightsUpTo = IntStream.range(0, count).mapToDouble(kind.groups().weight).toArray();
    Arrays.parallelPrefix(weightsUpTo, Double::sum);
    homes = ofGroups.ints(count, 0, partitions()).toArray();
    boolean unlike = kind.mix() == Mix.UNLIKE || kind.mix() == Mix.RUNS;
    scales = ofGroups.doubles(count, -2, 2).map(x -> unlike ? StrictMath.exp(x) : 1).toArray();
    tailPowers = ofGroups.doubles(count, 0.4, 1.2).map(x -> unlike ? x : 1).toArray();
  }

  int partitions() {
    return kind.groups().partitions;
  }

  /**
   * The next window.
   *
   * @param growth its events over the usual number
   */
  WindowPopulation next(int index, Job job, double growth, boolean overloaded) {
    List<List<PackedBatch>> log = new ArrayList<>();
    IntStream.range(0, partitions()).forEach(partition -> log.add(new ArrayList<>()));
    long windowMs = SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
    long[] written = new long[partitions()];
    int firstCampaign = overloaded && kind.mix() == Mix.RENAMED ? kind.groups().count : 0;
    ExactWindowAnswers truth = new ExactWindowAnswers();
    for (int batch = 0; batch < BATCHES; batch++) {
      long[][] batches = batches((int) (growth * kind.groups().events / BATCHES), firstCampaign);
      long timeMs = windowMs + batch * SimulatedJobs.WINDOW_MS / BATCHES;
      for (int partition = 0; partition < partitions(); partition++) {
        PackedBatch block = new PackedBatch(written[partition], timeMs, batches[partition], false);
        written[partition] = block.nextOffset();
        log.get(partition).add(block);
        truth.add(block);
      }
    }
    return new WindowPopulation(windowMs, log, truth.answers(job));
  }

  private long[][] batches(int events, int firstCampaign) {
    List<LongStream.Builder> batches =
        IntStream.range(0, partitions()).mapToObj(partition -> LongStream.builder()).toList();
    int group = 0;
    int partition = 0;
    double rarity = 1;
    for (int i = 0; i < events; i++) {
      if (i == 0 || kind.mix() != Mix.RUNS || random.nextInt(MEAN_RUN) == 0) {
        group = anyGroup();
        partition = kind.spread() ? random.nextInt(partitions()) : homes[group];
        rarity = 1 - random.nextDouble();
      }
      double share = kind.mix() == Mix.RUNS ? rarity * random.nextDouble(0.5, 1.5) : rarity;
      long event = PackedEvent.withGroup(0, firstCampaign + group / REGIONS, group % REGIONS);
      batches.get(partition).add(PackedEvent.withCost(event, value(group, Math.min(1, share))));
    }
    return batches.stream().map(batch -> batch.build().toArray()).toArray(long[][]::new);
  }

  private int anyGroup() {
    double point = random.nextDouble(weightsUpTo[weightsUpTo.length - 1]);
    int found = Arrays.binarySearch(weightsUpTo, point);
    return found < 0 ? -found - 1 : found;
  }

  private long value(int group, double rarity) {
    double median = kind.shape().exceededBy(0.5);
    double relative = StrictMath.pow(kind.shape().exceededBy(rarity) / median, tailPowers[group]);
    return Math.min(SimulatedJobs.LARGEST_SIZE, Math.round(scales[group] * median * relative));
  }
}
