package dev.weir.engine.node;

import dev.weir.core.job.JobFileRules;
import dev.weir.core.job.SetupException;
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
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one {@link MisreadSearch} when a node starts, and records what that finds. Once a version
 * with wrong rows has ended, an elected node looks for events that met them, and records if none
 * did.
 */
final class MisreadMarker implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(MisreadMarker.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long RETRY_MS = 30_000;
  private static final long LOOK_MS = 1000;

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final JobHistoryFollower history;
  private final CompletableFuture<Void> tried = new CompletableFuture<>();
  private final Queue<MisreadMark> unsaved = new ArrayDeque<>();

  /** When marks may be judged again, by the machine's clock. */
  private final Map<MisreadMark, Long> dueMs = new HashMap<>();

  private boolean hasSearched;
  private final long startedMs = System.currentTimeMillis();
  private volatile LongPredicate judgesUpTo = timeMs -> false;

  MisreadMarker(KafkaSettings kafka, TopicNames topics, JobHistoryFollower history) {
    this.kafka = kafka;
    this.topics = topics;
    this.history = history;
  }

  /** Waits for some time only, since a long history must not keep a gateway from serving. */
  void awaitFirstTry() {
    KafkaFutures.isDoneWithin(tried, PATIENCE);
  }

  /** Tells it whether this node is to read the input before a time. For any thread. */
  void judgeWhen(LongPredicate isDue) {
    judgesUpTo = isDue;
  }

  @Override
  public void step() {
    long restMs = history.get().first().rules() == JobFileRules.CURRENT ? Long.MAX_VALUE : LOOK_MS;
    try {
      if (!hasSearched) {
        mark();
        hasSearched = true;
      }
      save();
      tried.complete(null);
      judge();
    } catch (KafkaException e) {
      LOG.warn("The results of an earlier release cannot be checked: {}", e.getMessage());
      restMs = e instanceof AuthorizationException ? Long.MAX_VALUE : RETRY_MS;
    }
    tried.complete(null);
    WorkerThread.rest(restMs);
  }

  private void mark() {
    JobHistory known = history.get();
    for (MisreadMark mark : search(known).find(known.versions(), any -> true)) {
      LOG.warn(
          "Results of query {} in version {} are not believed: an earlier release misread {}",
          mark.query(),
          mark.ofVersion(),
          mark.cause());
      history.add(mark);
      unsaved.add(mark);
    }
  }

  private MisreadSearch search(JobHistory known) {
    return new MisreadSearch(kafka, known, Runtime.getRuntime().maxMemory() / 8);
  }

  private void judge() {
    JobHistory known = history.get();
    MisreadSearch search = search(known);
    for (MisreadMark mark : known.marks()) {
      if (mark.standsAmong(history.get().marks())
          && dueMs.getOrDefault(mark, 0L) <= System.currentTimeMillis()
          && mark.ofVersion() < known.versions().size()
          && judgesUpTo.test(known.versions().get(mark.ofVersion()).firstWindowMs())) {
        judge(mark, search);
        save();
      }
    }
  }

  private void judge(MisreadMark mark, MisreadSearch search) {
    try {
      if (search.isHarmless(mark)) {
        LOG.info(
            "Results of query {} in version {} are believed again: no event joined the misread rows",
            mark.query(),
            mark.ofVersion());
        unsaved.add(mark.asHarmless());
      }
      dueMs.put(mark, Long.MAX_VALUE);
    } catch (SetupException | KafkaException e) {
      LOG.info(
          "The input does not show whether any event joined a misread row. {}", e.getMessage());
      dueMs.put(
          mark,
          System.currentTimeMillis() + Math.max(RETRY_MS, System.currentTimeMillis() - startedMs));
    }
  }

  private void save() {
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
