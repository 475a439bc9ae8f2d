package dev.weir.gateway.totals;

/**
 * The windows of a range, by what a total takes from them. The first four add up to all of them.
 *
 * @param exact those whose results were exact
 * @param recounted those that are exact because a recount has replaced the result
 * @param open those with missing input and no recount yet, {@code missing} included
 * @param missing those that some shard has not published
 * @param uncounted the open ones that lack an unknown number of events, {@code missing} included
 * @param late those whose results were late, even if they have been recounted since
 */
public record WindowCountsByCertainty(
    int exact, int recounted, int estimated, int open, int missing, int uncounted, int late) {

  public static final WindowCountsByCertainty NONE =
      new WindowCountsByCertainty(0, 0, 0, 0, 0, 0, 0);

  /** One window that every shard has published. */
  public static WindowCountsByCertainty of(
      Certainty worst, boolean recounted, boolean uncounted, boolean late) {
    boolean exact = worst == Certainty.EXACT;
    return new WindowCountsByCertainty(
        exact && !recounted ? 1 : 0,
        exact && recounted ? 1 : 0,
        worst == Certainty.ESTIMATED ? 1 : 0,
        worst == Certainty.OPEN ? 1 : 0,
        0,
        uncounted ? 1 : 0,
        late ? 1 : 0);
  }

  public int all() {
    return exact + recounted + estimated + open;
  }

  public boolean areAllExact() {
    return estimated + open == 0;
  }

  public WindowCountsByCertainty plus(WindowCountsByCertainty more) {
    return new WindowCountsByCertainty(
        exact + more.exact,
        recounted + more.recounted,
        estimated + more.estimated,
        open + more.open,
        missing + more.missing,
        uncounted + more.uncounted,
        late + more.late);
  }

  /** What to add to counts that include these windows, so that they all count as open. */
  public WindowCountsByCertainty toReopen() {
    return new WindowCountsByCertainty(
        -exact, -recounted, -estimated, all() - open, 0, all() - uncounted, 0);
  }

  /** The same, so that the exact ones count as estimated. */
  public WindowCountsByCertainty toDisbelieve() {
    return new WindowCountsByCertainty(-exact, -recounted, exact + recounted, 0, 0, 0, 0);
  }

  /** Counts the rest of a range of so many windows as missing. */
  public WindowCountsByCertainty outOf(int windows) {
    int rest = windows - all();
    return plus(new WindowCountsByCertainty(0, 0, 0, rest, rest, rest, 0));
  }
}
