package dev.weir.lab.sim.study;

import java.util.List;
import java.util.Locale;

/** A wrong line for one of core's sources, and the study that must notice it. */
enum Mutation {
  INTAKE_WEIGHT_DROPPED(
      "estimate/Extrapolation",
      "amount += more;",
      "",
      "coverage --scenario steady --stages intake --confidence 95 --windows 40"),
  DECODE_WEIGHT_DROPPED(
      "sample/Stage",
      "value / (blockKeep * decodeKeep)",
      "value / blockKeep",
      "coverage --scenario steady --stages decode-merge --confidence 95 --windows 10"),
  MERGE_WEIGHT_DROPPED(
      "sample/Stage",
      "value / Math.max(weight, rowThreshold)",
      "value / weight",
      "coverage --scenario steady --stages merge --confidence 95 --windows 1"),
  PARTIAL_COUNTED_TWICE(
      "merge/Tiling",
      "earlier.to() <= later.from()",
      "earlier.from() <= later.from()",
      "faults --runs 3"),
  SCALED_UP_OVER_A_LOST_PARTIAL(
      "merge/Answering",
      ".plusAtMost(worstCases[source])",
      ".over(Bound.exact(sums.counts().events() / (double) sums.events()))",
      "faults --runs 3"),
  PLAIN_T_INTERVAL(
      "estimate/Confidence",
      "Math.sqrt(z * z * Math.max(0, variance) + phantom * phantom)",
      "2.0 * Math.sqrt(Math.max(0, variance))",
      "coverage --scenario rare-dear --stages decode-no-peek --confidence 95 --windows 6");

  private final String source;
  private final String right;
  private final String wrong;
  private final String study;

  Mutation(String source, String right, String wrong, String study) {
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
