package dev.weir.core.control;

/** What one reader's CPU time went on between two ticks. {@link CostModel} learns from it. */
public final class Usage {

  /** Events, and the CPU time that they took. */
  static final class Spent {
    long events;
    long cpuNs;

    private void add(long moreEvents, long moreNs) {
      events += moreEvents;
      cpuNs += moreNs;
    }
  }

  final Spent fetching = new Spent();
  final Spent exact = new Spent();
  final Spent scans = new Spent();

  long decodes;

  // Of live samples, which leaves rehearsals out.
  long sampledEvents;
  double decodesAtFullEffort;

  /** Notes CPU time that went on anything but scanning, and the events that were read meanwhile. */
  public void fetched(long events, long cpuNs) {
    fetching.add(events, cpuNs);
  }

  public void decodedAll(long events, long cpuNs) {
    exact.add(events, cpuNs);
  }

  /**
   * Notes a scan for a live sample, and the decodes that it made at the effort that it was given.
   */
  public void sampled(long events, long cpuNs, long decoded, double effort) {
    scans.add(events, cpuNs);
    sampledEvents += events;
    decodes += decoded;
    decodesAtFullEffort += (double) decoded / effort;
  }

  public void rehearsed(long events, long cpuNs, long decoded) {
    scans.add(events, cpuNs);
    decodes += decoded;
  }

  /** The CPU time that has been put down to anything but fetching. */
  public long scanningNs() {
    return exact.cpuNs + scans.cpuNs;
  }
}
