package dev.weir.engine.unique;

import dev.weir.core.job.Query;
import dev.weir.core.loss.InputGaps;
import dev.weir.engine.HeapShare;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.read.DeadLetterSender;
import dev.weir.engine.recount.RecordSpool;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads one lane's windows for a node, and holds what it reads to what the node knows of lost
 * input. One thread owns an instance.
 */
final class LaneInput implements AutoCloseable {
  private static final long BETWEEN_ASKS_MS = 10;
  private static final long PATIENCE_MS = 30_000;

  private final LanePublisher.Shared shared;
  private final NodeContext context;
  private final Lane lane;

  // Null or empty until it begins.
  private volatile UniqueInput input;
  private JobManifest version;
  private List<Query> queries = List.of();
  private List<UniqueWindows> byQuery = List.of();

  private long heapBytes;
  private long readNs;
  private volatile boolean sendsLetters;

  LaneInput(LanePublisher.Shared shared, Lane lane) {
    this.shared = shared;
    context = shared.context();
    this.lane = lane;
  }

  /** For any thread. */
  long idBytes() {
    return Optional.ofNullable(input).map(its -> its.pages.lentBytes()).orElse(0L);
  }

  /** Those of the version that it last began. */
  List<Query> queries() {
    return queries;
  }

  /** Turns to a version's queries. Its lanes share the heap equally. */
  void begin(JobManifest next) {
    if (next.equals(version)) {
      return;
    }
    long share = context.heapFor(HeapShare.UNIQUE) / shared.windows().lanesOf(next).size();
    if (input == null || share != heapBytes) {
      close();
      heapBytes = share;
      input = new UniqueInput(setup(), shared.threads(), share);
    }
    byQuery.forEach(UniqueWindows::close);
    input.keepOnlyFor(context.history().get().job(next));
    queries = lane.queriesIn(context.history().get().job(next));
    byQuery = UniqueWindows.of(input, next, queries);
    version = next;
  }

  private UniqueInput.Setup setup() {
    return new UniqueInput.Setup(
        context.kafka(),
        context.admin(),
        context.history(),
        context.source(),
        step -> {
          shared.requireLead();
          shared.spareCpu().accept(step);
        },
        this::gaps,
        Optional.empty(),
        (job, decoder) -> {
          var letters = DeadLetterSender.ofLowPriority(context, job, decoder);
          return (partition, offset, reason) -> {
            if (sendsLetters) {
              letters.invalid(partition, offset, reason);
            }
          };
        });
  }

  /** What the node knows of its sources. It waits for that, as it must after a pause. */
  InputGaps gaps() {
    while (true) {
      shared.requireLead();
      Optional<InputGaps> gaps = shared.host().inputGaps(lane.sources());
      if (gaps.isPresent()) {
        return gaps.get();
      }
      WorkerThread.rest(BETWEEN_ASKS_MS);
    }
  }

  /**
   * As {@link UniqueWindows#read}, for all its queries.
   *
   * @param isFirstReading if so, invalid events get dead letters
   */
  void read(long windowMs, long mostToMs, boolean isFirstReading) {
    sendsLetters = isFirstReading;
    for (UniqueWindows each : byQuery) {
      if (each.read(windowMs, mostToMs)) {
        readNs = System.nanoTime();
      }
    }
  }

  /** Whether a node with more heap could read the window that this one just could not. */
  boolean lacksHeap() {
    return byQuery.stream().anyMatch(UniqueWindows::lacksHeap);
  }

  RecordSpool newSpool() {
    return new RecordSpool(input.sumsBytes / 8);
  }

  /** One for each query, in order. */
  List<UniqueWindows.Answer> answers(BiFunction<UniqueWindows, Query, UniqueWindows.Answer> how) {
    return IntStream.range(0, queries.size())
        .mapToObj(i -> how.apply(byQuery.get(i), queries.get(i)))
        .toList();
  }

  /**
   * Whether what it has read of a window may be published. If not, it has forgotten that.
   *
   * <p>A read waits for a partition that is offline, and the log that comes back may lack events
   * which no node ever saw. Only the node's watch over leaders can tell, so this waits until that
   * has looked since the read.
   */
  boolean isSound(long windowMs, long endMs) {
    if (byQuery.stream().noneMatch(UniqueWindows::hasSums)) {
      return true;
    }
    long untilMs = context.clock().nowMs() + PATIENCE_MS;
    while (!shared.host().hasComparedSince(readNs, lane.sources())) {
      shared.requireLead();
      if (context.clock().nowMs() > untilMs) {
        forget();
        throw new TimeoutException("A leader of their input does not answer. Is a broker down?");
      }
      WorkerThread.rest(BETWEEN_ASKS_MS);
    }
    boolean isSound = !gaps().spoils(windowMs, endMs);
    if (!isSound) {
      forget();
    }
    return isSound;
  }

  void forget() {
    byQuery.forEach(UniqueWindows::close);
    input.forgetIds();
  }

  /** It can begin again. */
  @Override
  public void close() {
    byQuery.forEach(UniqueWindows::close);
    byQuery = List.of();
    queries = List.of();
    version = null;
    if (input != null) {
      input.close();
      input = null;
    }
  }
}
