package dev.weir.engine.arrival;

import dev.weir.core.cut.AcceptedCuts;
import dev.weir.core.cut.CutInputLog;
import dev.weir.core.cut.UntimedInputLog;
import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.engine.InputConnection;
import dev.weir.engine.InputSourceContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InterruptException;

/**
 * One thread's connection to a topic with windows by arrival, through a consumer of its own and the
 * node's admin client.
 */
final class ConsumerConnection implements InputConnection, UntimedInputLog {

  private final InputSourceContext setup;
  private final InputOffsetLookups offsets;
  private final CutsTopic cuts;
  private final CutInputLog log;

  /** Answers from the admin client's thread. There is at most one for each open request. */
  private final BlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();

  private final Map<Integer, Extent> lastExtents = new HashMap<>();
  private ConsumerFetcher fetcher;

  ConsumerConnection(InputSourceContext setup, InputOffsetLookups offsets, CutsTopic cuts) {
    this.setup = setup;
    this.offsets = offsets;
    this.cuts = cuts;
    log = new CutInputLog(this, cuts.schedule());
  }

  @Override
  public InputLog log() {
    return log;
  }

  @Override
  public void exchange(long timeoutMs) {
    long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    boolean answered = false;
    while (fetcher != null && fetcher.isBusy() && !answered) {
      answered = fetcher.poll(timeoutMs > 0) || !answers.isEmpty() || System.nanoTime() >= untilNs;
    }
    try {
      long waitNs = answered ? 0 : untilNs - System.nanoTime();
      for (Runnable answer = answers.poll(waitNs, TimeUnit.NANOSECONDS);
          answer != null;
          answer = answers.poll()) {
        answer.run();
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  @Override
  public void wakeUp() {
    if (answers.isEmpty()) {
      answers.add(() -> {});
    }
  }

  @Override
  public long nowMs() {
    return setup.clock().nowMs();
  }

  @Override
  public AcceptedCuts cuts() {
    return cuts.accepted();
  }

  @Override
  public OptionalInt leaderOf(int partition) {
    return offsets.leaderOf(partition);
  }

  @Override
  public boolean mayTrustUnseen(long windowMs) {
    return setup.settings().mayTrustUnseen(windowMs);
  }

  @Override
  public boolean mayBeCompacted(long windowMs) {
    return setup.settings().wasUnfitSince(windowMs);
  }

  @Override
  public boolean isOriginal(String topicId) {
    return setup.settings().isOriginal(topicId);
  }

  @Override
  public void fetch(List<Want> wants, Consumer<Map<Integer, Fetched<?>>> handler) {
    if (fetcher == null) {

      fetcher =
          new ConsumerFetcher(
              setup.kafka(), offsets.topic(), offsets.description().partitions(), this::knownEnd);
    }
    fetcher.fetch(wants, handler);
  }

  private long knownEnd(int partition) {
    Extent last = lastExtents.get(partition);
    return Math.max(cuts().of(partition).lastOffset(), last == null ? 0 : last.end());
  }

  @Override
  public void extents(List<Integer> partitions, Consumer<Map<Integer, Extent>> handler) {
    var unused =
        offsets
            .extents(partitions)
            .thenAccept(
                found ->
                    answers.add(
                        () -> {
                          lastExtents.putAll(found);
                          handler.accept(found);
                        }));
  }

  @Override
  public void close() {
    if (fetcher != null) {
      fetcher.close();
    }
  }
}
