package dev.weir.engine.node;

import dev.weir.engine.JobHistory;
import dev.weir.engine.JobHistoryFollower;
import dev.weir.engine.MisreadMark;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.table.MisreadSearch;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes one {@link MisreadSearch} when a node starts, and records what that finds. */
final class MisreadMarker implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(MisreadMarker.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long RETRY_MS = 30_000;

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final JobHistoryFollower history;
  private final CompletableFuture<Void> tried = new CompletableFuture<>();
  private final Queue<MisreadMark> unsaved = new ArrayDeque<>();

  MisreadMarker(KafkaSettings kafka, TopicNames topics, JobHistoryFollower history) {
    this.kafka = kafka;
    this.topics = topics;
    this.history = history;
  }

  /** Waits for some time only, since a long history must not keep a gateway from serving. */
  void awaitFirstTry() {
    KafkaFutures.isDoneWithin(tried, PATIENCE);
  }

  @Override
  public void step() {
    long restMs = Long.MAX_VALUE;
    try {
      mark();
    } catch (KafkaException e) {
      LOG.warn("The results of an earlier release cannot be checked: {}", e.getMessage());
      restMs = e instanceof AuthorizationException ? restMs : RETRY_MS;
    }
    tried.complete(null);
    WorkerThread.rest(restMs);
  }

  private void mark() {
    JobHistory known = history.get();
    var search = new MisreadSearch(kafka, known, Runtime.getRuntime().maxMemory() / 8);
    for (MisreadMark mark : search.find(known.versions(), any -> true)) {
      LOG.warn(
          "Results of query {} in version {} are not believed: an earlier release misread {}",
          mark.query(),
          mark.ofVersion(),
          mark.cause());
      history.add(mark);
      unsaved.add(mark);
    }
    for (; !unsaved.isEmpty(); unsaved.remove()) {
      try (var producer = kafka.promptProducer()) {
        KafkaFutures.await(producer.send(unsaved.element().toRecord(topics)));
      }
    }
  }

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  @Override
  public void finish() {}
}
