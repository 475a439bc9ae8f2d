package dev.weir.core;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.EventBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * The smallest job that shows an offset lost or counted twice: there is one group, and each event
 * is worth its own offset.
 */
public final class Toy {

  public static final long WINDOW_MS = 10_000;
  public static final long FIRST_MS = 1_800_000_000_000L;
  public static final long CAP = 1_000_000;
  public static final CompiledJob COMPILED = compiled(WINDOW_MS);

  private Toy() {}

  public static CompiledJob compiled(long windowMs) {
    return compiled(windowMs, query -> query);
  }

  /** The same with its windows for panes, which are composed in pairs. */
  public static CompiledJob composing() {
    WindowSpec pairs = WindowSpec.tumble(2 * WINDOW_MS);
    return compiled(WINDOW_MS, query -> ComposedQuery.of(query, pairs).paneQuery());
  }

  private static CompiledJob compiled(long windowMs, UnaryOperator<Query> change) {
    Measure sum = Measure.of("sum", new Aggregate(0, Condition.ALWAYS));
    Query query = new Query("toy", List.of(), Condition.ALWAYS, List.of(sum), 0.01, 0.95, 2000);
    List<Field> fields = List.of(Field.integer("offset", 0, CAP));
    return new CompiledJob(
        new Job(
            "toy",
            "toy",
            fields,
            List.of(),
            Optional.empty(),
            windowMs,
            List.of(change.apply(query)),
            0,
            16,
            16,
            true,
            Job.Recounts.ALL,
            Job.Bounds.LEARNED));
  }

  /** The start of the job's nth window. */
  public static long window(int n) {
    return FIRST_MS + n * WINDOW_MS;
  }

  /** What the offsets [from, to) add up to. */
  public static double sum(long from, long to) {
    return (double) LongStream.range(from, to).sum();
  }

  public static BatchScanner.Setup scanning(CompiledJob compiled) {
    return new BatchScanner.Setup(
        compiled, new OffsetDecoder(), 1, 1, (partition, offset, why) -> {});
  }

  public static EventBatch block(long from, long to, long timestampMs) {
    return new Offsets(from, to, timestampMs, (int) (to - from), EventBatch.UNKNOWN_EPOCH);
  }

  /** A block of which a walk with a time limit gets through only so many events. */
  public static EventBatch slowBlock(long from, long to, long timestampMs, int eventsInTime) {
    return new SlowOffsets(from, to, timestampMs, eventsInTime);
  }

  /** Events that a given leader took, and that no broker stamped. */
  public static EventBatch blockOfEpoch(long from, long to, int leaderEpoch) {
    return blockOfEpoch(from, to, 0, leaderEpoch);
  }

  public static EventBatch blockOfEpoch(long from, long to, long timestampMs, int leaderEpoch) {
    return new Offsets(from, to, timestampMs, (int) (to - from), leaderEpoch);
  }

  /** An offset that is not an event. */
  public static EventBatch marker(long offset, long timestampMs) {
    return new Offsets(offset, offset + 1, timestampMs, 0, EventBatch.UNKNOWN_EPOCH);
  }

  /** The exact partial of spans in which every offset is an event. It is its own source. */
  public static Partial partial(long id, long windowMs, OffsetSpan... spans) {
    return partial(new Partial.Header(id, id, windowMs, List.of(spans)));
  }

  public static Partial partial(Partial.Header header) {
    BatchScanner scanner = new BatchScanner(scanning(COMPILED));
    scanner.begin(header.windowMs(), 1, new LatestSamplePlans(COMPILED, 1));
    for (OffsetSpan span : header.spans()) {
      scanner.read(span.partition(), block(span.from(), span.to(), header.windowMs()), true);
    }
    return scanner.finish(header).partials().get(0);
  }

  private record Offsets(
      long baseOffset, long nextOffset, long timestampMs, int events, int leaderEpoch)
      implements EventBatch {
    @Override
    public Events open() {
      return new Walk(baseOffset, nextOffset, Integer.MAX_VALUE);
    }
  }

  private record SlowOffsets(long baseOffset, long nextOffset, long timestampMs, int eventsInTime)
      implements EventBatch {
    @Override
    public int events() {
      return (int) (nextOffset - baseOffset);
    }

    @Override
    public Events open() {
      return new Walk(baseOffset, nextOffset, eventsInTime);
    }
  }

  /** Passes each offset off as the place of a value, so that no bytes are needed. */
  private static final class Walk implements EventBatch.Events {
    private final byte[] padding = new byte[Decoder.PADDING];
    private final int eventsInTime;
    private long end;
    private long stoppedAt = Long.MAX_VALUE;
    private long offset;

    Walk(long start, long end, int eventsInTime) {
      this.end = end;
      this.eventsInTime = eventsInTime;
      offset = start - 1;
    }

    @Override
    public EventBatch.Events until(long newEnd) {
      end = newEnd;
      return this;
    }

    @Override
    public void limitTimeTo(long millis) {
      if (offset + 1 + eventsInTime < end) {
        end = stoppedAt = offset + 1 + eventsInTime;
      }
    }

    @Override
    public long stoppedAt() {
      return stoppedAt;
    }

    @Override
    public boolean next() {
      return ++offset < end;
    }

    @Override
    public long offset() {
      return offset;
    }

    @Override
    public byte[] buffer() {
      return padding;
    }

    @Override
    public int keyStart() {
      return 0;
    }

    @Override
    public int keyLength() {
      return 0;
    }

    @Override
    public int valueStart() {
      return (int) offset;
    }

    @Override
    public int valueLength() {
      return 0;
    }
  }

  private static final class OffsetDecoder implements Decoder {
    @Override
    public boolean readKey(byte[] buffer, int start, int length, Event into) {
      return false;
    }

    @Override
    public void peekSizes(byte[] buffer, int start, int length, Event into) {
      into.setNumber(0, start);
    }

    @Override
    public boolean peek(byte[] buffer, int start, int length, Event into) {
      into.setNumber(0, start);
      return true;
    }

    @Override
    public String decode(byte[] buffer, int start, int length, Event into) {
      into.setNumber(0, start);
      return null;
    }
  }
}
