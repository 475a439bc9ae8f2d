package dev.weir.lab.sim.study;

import java.util.List;
import java.util.Locale;

/** A wrong line for one of core's sources, and the study that must notice it. */
enum SourceMutation {
  INTAKE_WEIGHT_DROPPED(
      "estimate/SkippedSumEstimate",
      "amount += more;",
      "",
      "coverage --scenario steady --stages intake --confidence 95 --windows 40"),
  DECODE_WEIGHT_DROPPED(
      "sample/BreakdownRowSampler",
      "row.value / decodeKeep",
      "row.value",
      "coverage --scenario steady --stages decode-merge --confidence 95 --windows 10"),
  MERGE_WEIGHT_DROPPED(
      "sample/SamplingStage",
      "value / Math.max(weight, rowThreshold)",
      "value / weight",
      "coverage --scenario steady --stages merge --confidence 95 --windows 1"),
  PARTIAL_COUNTED_TWICE(
      "merge/PartitionSpans",
      "Math.max(one.from(), other.from()) < Math.min(one.to(), other.to())",
      "false",
      "faults --runs 3"),
  SCALED_UP_OVER_A_LOST_PARTIAL(
      "merge/RowBounds",
      ".plusAtMost(worstCases[source])",
      ".over(Bound.exact(sums.counts().events() / (double) sums.events()))",
      "faults --runs 3"),
  PLAIN_T_INTERVAL(
      "estimate/ConfidenceConstants",
      "Math.sqrt(z * z * Math.max(0, variance) + phantom * phantom)",
      "2.0 * Math.sqrt(Math.max(0, variance))",
      "coverage --scenario rare-dear --stages decode-no-peek --confidence 95 --windows 6"),
  BLOCK_VARIANCE_UNWEIGHTED(
      "estimate/BlockVarianceEstimator",
      "Math.max(direct, pooledWeight * squares)",
      "meanOdds * squares",
      SourceMutation.SKIPPING + "--traffic clumped.spread-keys --overload keep-20,slow-node"),
  NO_PHANTOM_BLOCK(
      "estimate/SkippedSumEstimate",
      "confidence.arm(raised, reach) + skew",
      "confidence.arm(raised, 0)",
      SourceMutation.SKIPPING + "--traffic spread-keys --overload keep-5,last-moment"),
  PHANTOM_BLOCKS_TOO_MANY(
      "estimate/SkippedSumEstimate",
      "confidence.arm(raised, reach) + skew",
      "confidence.arm(raised, 4 * reach)",
      SourceMutation.SKIPPING + "--traffic spread-keys --overload keep-5,last-moment"),
  UNREAD_INPUT_GIVEN_NO_WORST_CASE(
      "merge/WindowSums",
      "input.missing().getAsLong() * compiled.cap(channel)",
      "(input.missing().getAsLong() - input.unread()) * compiled.cap(channel)",
      "unread --traffic drift --gap last-4s --windows 4 --rate 20000"),
  PEERS_IGNORED(
      "merge/PhantomReachEstimator",
      "Math.max(ofPast, ofPeers)",
      "ofPast",
      SourceMutation.SKIPPING
          + "--hostile --traffic flash-campaigns.spread-keys --overload slow-node"),
  KEYS_TAKEN_TO_BE_HASHED(
      "merge/SkippedRangeExtrapolator",
      "strayShare > MOST_STRAYS || strays > MOST_STRAYS * events",
      "false",
      SourceMutation.SKIPPING + "--traffic clumped.spread-keys --overload keep-20,slow-node"),
  TAILS_IGNORED(
      "merge/SkippedRangeBounds",
      "Math.max(ofBlock, reaches[source].ofLargeEvent(group))",
      "ofBlock",
      "tails --traffic heavy.few.alike.spread --read 5 --runs 10"),
  OUTLIERS_FORGOTTEN(
      "merge/OutlierMemory",
      "sums.skipsAny() ? residualsAfter(compiled, sums) : residuals",
      "residuals",
      "skipping --traffic spikes --campaign c00(03|10|17) --overload keep-5 --rate 40000 --windows 30 --draws 4"),
  GAPS_NOT_REPORTED(
      "merge/Merger",
      "windows.gaps(nowMs, settings.waitsForAll())",
      "List.<Gap>of()",
      "peak --faults partial-lost --moments=-7000");

  private static final String SKIPPING = "skipping --windows 2 --draws 6 --rate 20000 ";

  private final String source;
  private final String right;
  private final String wrong;
  private final String study;

  SourceMutation(String source, String right, String wrong, String study) {
    this.source = source;
    this.right = right;
    this.wrong = wrong;
    this.study = study;
  }

  /** From the root of the repository. */
  String path() {
    return "core/src/main/java/dev/weir/core/" + source + ".java";
  }

  String apply(String code) {
    if (!code.contains(right)) {
      throw new IllegalStateException(path() + " no longer has " + right + "; update " + name());
    }
    return code.replace(right, wrong);
  }

  /** The arguments of {@code weir simulate}. */
  List<String> study() {
    return List.of(study.split(" ", -1));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
