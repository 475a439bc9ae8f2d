package dev.weir.gateway.step;

import dev.weir.gateway.totals.WindowCountsByCertainty;

/**
 * What is remembered of a step that was written.
 *
 * @param inputs a digest of all that its totals were made from
 * @param totals a digest of those
 * @param windows how many of its windows had results
 * @param isComplete whether that was all that it will ever have
 * @param isExact whether those were all exact, or recounted
 * @param quarters null if an earlier release wrote it
 */
public record StepMark(
    long inputs,
    long totals,
    int windows,
    boolean isComplete,
    boolean isExact,
    QuarterMark quarters) {

  static StepMark of(Step step, long inputs, WindowCountsByCertainty counts, QuarterMark quarters) {
    return new StepMark(
        inputs,
        0,
        counts.all() - counts.missing(),
        step.isOver() && counts.missing() == 0,
        counts.areAllExact(),
        quarters);
  }

  StepMark with(StepTotals content) {
    long digest = content.digest() + Boolean.hashCode(isComplete);
    return new StepMark(inputs, digest, windows, isComplete, isExact, quarters);
  }

  StepMark with(QuarterMark later) {
    return new StepMark(inputs, totals, windows, isComplete, isExact, later);
  }

  /** For a step whose totals must be compared with the store's, whatever they were made from. */
  public StepMark unchecked() {
    return new StepMark(0, totals, windows, isComplete, isExact, quarters);
  }

  /** For a step whose next writing was cut short, and so must be done again. */
  public StepMark torn() {
    return new StepMark(0, 0, windows, isComplete, isExact, quarters);
  }

  /** Whether a later mark leaves the step as complete and as exact as it was. */
  boolean driftsTo(StepMark later) {
    return isComplete == later.isComplete && isExact == later.isExact;
  }
}
