package dev.weir.lab.sim.study;

/** How many of some bounds held, each counted once or by a weight. */
final class CoverageCount {

  private long answers;
  private double all;
  private double held;

  void add(boolean holds, double weight) {
    answers++;
    all += weight;
    held += holds ? weight : 0;
  }

  void add(CoverageCount more) {
    answers += more.answers;
    all += more.all;
    held += more.held;
  }

  long answers() {
    return answers;
  }

  double share() {
    return held / all;
  }

  @Override
  public String toString() {
    return answers == 0 ? "-" : Study.percent(share(), 1);
  }
}
