package dev.weir.core.control;

import java.util.List;
import java.util.stream.Stream;

/** The fast control loop: decides about ten times a second how much work a reader may do. */
public interface Controller {

  /**
   * The CPU at a tick.
   *
   * @param cores what it can count on
   * @param usedCores what it has just been using
   * @param debtCpuS what it has used beyond a limit that nothing enforces
   */
  record Cpu(double cores, double usedCores, double debtCpuS) {}

  /**
   * The input of windows that can still be on time.
   *
   * @param backlogEvents what the log holds of it, unread
   * @param closeMs the end of the oldest such window that is being read
   * @param closingEvents what is left to read of that window, with what has yet to come
   * @param partitionRates each partition's events a second, averaged over a little longer
   */
  record Live(
      double eventsPerSecond,
      long backlogEvents,
      long closeMs,
      double closingEvents,
      List<Double> partitionRates) {
    Live plus(Live other) {
      return new Live(
          eventsPerSecond + other.eventsPerSecond,
          backlogEvents + other.backlogEvents,
          Math.min(closeMs, other.closeMs),
          (closeMs <= other.closeMs ? closingEvents : 0)
              + (other.closeMs <= closeMs ? other.closingEvents : 0),
          Stream.concat(partitionRates.stream(), other.partitionRates.stream()).toList());
    }
  }

  /**
   * The input of windows that are late already.
   *
   * @param groundLostMs how much further behind the present its reading is than it has been
   */
  record Late(long backlogEvents, long groundLostMs) {
    public static final Late NONE = new Late(0, 0);

    Late plus(Late other) {
      return new Late(
          backlogEvents + other.backlogEvents, Math.max(groundLostMs, other.groundLostMs));
    }
  }

  /**
   * What is known at a tick.
   *
   * @param keysAreHashed whether each stratum is in one partition
   */
  record Load(long nowMs, Cpu cpu, Live live, Late late, boolean keysAreHashed) {
    public static final Load NONE =
        new Load(0, new Cpu(1, 0, 0), new Live(0, 0, 0, 0, List.of()), Late.NONE, false);
  }

  void tick(Load load, Usage usage);

  Ruling ruling();
}
