package dev.weir.core.read;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Collection;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * What a reader thread, a node or a cluster has to read, and how fast it can. Work is counted in
 * events and not in time, since an event takes a crowded reader longer than it would a helper.
 *
 * @param eventsPerMs its speed if it decodes only a sample; 0 if it has never read anything
 * @param backlog the events that wait for it, in its own partitions and in others'
 * @param starved how many reader threads have CPU to spare and still lag, for want of input
 * @param skippedWindowMs the last window in which any of them skipped, or 0
 */
public record ReaderLoad(
    double cpus,
    double eventsPerMs,
    double arrivingPerMs,
    double backlog,
    int starved,
    long skippedWindowMs) {

  public static final ReaderLoad NONE = idle(0);

  /** Below this load, a reader's fixed costs make it seem slower than it is. */
  private static final double TELLING_LOAD = 0.3;

  /** Of a reader that has never skipped. */
  public ReaderLoad(
      double cpus, double eventsPerMs, double arrivingPerMs, double backlog, int starved) {
    this(cpus, eventsPerMs, arrivingPerMs, backlog, starved, 0);
  }

  /** Of a reader that has never read anything. */
  public static ReaderLoad idle(double cpus) {
    return new ReaderLoad(cpus, 0, 0, 0, 0);
  }

  /** Whether it is so busy that its speed is known, and that a rescue of it would take a while. */
  public boolean isBusy() {
    return eventsPerMs > 0 && arrivingPerMs >= TELLING_LOAD * eventsPerMs;
  }

  /** The median speed of a core among those that are busy, or else the best that any has had. */
  public static double usualSpeed(Collection<ReaderLoad> all) {
    double[] busy = speeds(all.stream().filter(ReaderLoad::isBusy)).sorted().toArray();
    return busy.length > 0 ? busy[busy.length / 2] : speeds(all.stream()).max().orElse(0);
  }

  private static DoubleStream speeds(Stream<ReaderLoad> some) {
    return some.filter(each -> each.cpus > 0).mapToDouble(each -> each.eventsPerMs / each.cpus);
  }

  /** Takes one that is not busy to be at least as fast as the {@link #usualSpeed}. */
  public ReaderLoad judgedBy(double usualSpeed) {
    return isBusy()
        ? this
        : new ReaderLoad(
            cpus,
            Math.max(eventsPerMs, usualSpeed * cpus),
            arrivingPerMs,
            backlog,
            starved,
            skippedWindowMs);
  }

  public static ReaderLoad total(Collection<ReaderLoad> all) {
    double usual = usualSpeed(all);
    return all.stream().map(each -> each.judgedBy(usual)).reduce(NONE, ReaderLoad::plus);
  }

  private ReaderLoad plus(ReaderLoad other) {
    return new ReaderLoad(
        cpus + other.cpus,
        eventsPerMs + other.eventsPerMs,
        arrivingPerMs + other.arrivingPerMs,
        backlog + other.backlog,
        starved + other.starved,
        Math.max(skippedWindowMs, other.skippedWindowMs));
  }

  public ReaderLoad fasterBy(double factor) {
    return new ReaderLoad(
        cpus, factor * eventsPerMs, arrivingPerMs, backlog, starved, skippedWindowMs);
  }

  public ReaderLoad plusBacklog(double events) {
    return new ReaderLoad(
        cpus, eventsPerMs, arrivingPerMs, backlog + events, starved, skippedWindowMs);
  }

  public void write(WireWriter out) {
    out.real(cpus).real(eventsPerMs).real(arrivingPerMs).real(backlog).number(starved);
    out.number(skippedWindowMs);
  }

  public static ReaderLoad read(WireReader in) {
    return new ReaderLoad(in.real(), in.real(), in.real(), in.real(), in.integer(), in.number());
  }
}
