package dev.weir.core.merge;

/**
 * The long runs of strays in one window.
 *
 * @param share of the window's events
 * @param length of the run that a stray was in, on average
 */
record StrayRuns(double share, double length) {

  static final StrayRuns NONE = new StrayRuns(0, 0);

  /** So many strays do not come together by chance. */
  static final int LONG = 10;
}
