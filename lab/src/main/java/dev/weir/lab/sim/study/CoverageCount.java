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

  /** Whether answers held at a rate or more, to within two standard errors. */
  boolean isAbout(double stated) {
    return answers() == 0
        || share() >= stated - 2 * Math.sqrt(stated * (1 - stated) / (double) answers());
  }

  @Override
  public String toString() {
    return answers == 0 ? "-" : Study.percent(share(), 1);
  }
}
