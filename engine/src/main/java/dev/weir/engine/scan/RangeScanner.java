package dev.weir.engine.scan;

import dev.weir.core.job.Job;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.engine.InputSource;
import java.util.Optional;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Does one thread's share of a {@link RangeScan}, in steps of a millisecond or two, between which
 * its caller can rest or give up. It keeps its connections from one scan to the next.
 */
public final class RangeScanner implements AutoCloseable {

  private final PartitionFeeder feeder;

  private RangeScan scan;
  private RangeScan.Sink sink;
  private Optional<CompletenessCheckedRead> read = Optional.empty();

  /** A step fails once it has tried for {@code patienceMs} without getting anywhere. */
  public RangeScanner(InputSource source, Job job, long patienceMs) {
    feeder = new PartitionFeeder(source, job, patienceMs);
  }

  /** Joins a scan, and drops any range of an earlier one. */
  public void begin(RangeScan nextScan, RangeScan.Sink nextSink) {
    scan = nextScan;
    sink = nextSink;
    takeRange();
  }

  /** Whether the scan has nothing more for this thread. */
  public boolean isDone() {
    return read.isEmpty() || scan.isStopped();
  }

  /**
   * Reads a little further.
   *
   * @throws TimeoutException if this attempt has failed, though another may not
   */
  public void step() {
    feeder.step();
    if (read.orElseThrow().isDone()) {
      scan.ended(read.get());
      takeRange();
    }
  }

  private void takeRange() {
    read = scan.next(sink);
    read.ifPresent(feeder::begin);
  }

  @Override
  public void close() {
    feeder.close();
  }
}
