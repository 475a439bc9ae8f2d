package dev.weir.engine.replay;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.core.loss.InputGaps;
import dev.weir.engine.InputSource;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.arrow.ArrowTable;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.DecisionsTopicReader;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.engine.read.SourcesInput;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.engine.recount.RecordSpool;
import dev.weir.engine.unique.Lane;
import dev.weir.engine.unique.UniqueDecision;
import dev.weir.engine.unique.UniqueInput;
import dev.weir.engine.unique.UniqueWindows;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.ProvenAdmin;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;

/** Makes the results of queries of low priority again, and holds each to its decision. */
final class UniqueReplay {
  private static final long SPOOL_BYTES = 64 << 20;

  private UniqueReplay() {}

  /** For the published windows that start in [fromMs, toMs). */
  static void run(
      KafkaSettings kafka, JobHistory history, long fromMs, long toMs, Replay.Listener listener) {
    for (JobManifest version : history.between(fromMs, toMs)) {
      if (history.outline(version).deferredQueries().isEmpty()) {
        continue;
      }
      long firstMs = Math.max(fromMs, version.firstWindowMs());
      long endMs = Math.min(toMs, history.endMs(version));
      Map<Optional<Lane>, NavigableMap<Long, UniqueDecision>> byLane = new LinkedHashMap<>();
      var topics = new TopicNames(history.outline(version).namespace());
      try (var decisions = new DecisionsTopicReader(kafka, topics)) {
        decisions.read(
            firstMs,
            TopicNames.uniqueKey(),
            () -> false,
            bytes ->
                UniqueDecision.parse(bytes)
                    .filter(its -> its.windowMs() >= firstMs && its.windowMs() < endMs)
                    .ifPresent(
                        its ->
                            byLane
                                .computeIfAbsent(its.lane(), any -> new TreeMap<>())
                                .put(its.windowMs(), its)));
      }
      byLane.values().forEach(decided -> run(kafka, history, version, decided, listener));
    }
  }

  private static void run(
      KafkaSettings kafka,
      JobHistory history,
      JobManifest version,
      NavigableMap<Long, UniqueDecision> decided,
      Replay.Listener listener) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      LogClock clock =
          InputSourceFactory.clock(kafka, admin, history.job(version), version.byArrival());
      WorkerThread ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
      try {
        clock.awaitTimeToWaitBy();
        var context = InputSourceContext.ofCommand(kafka, admin, history, version, clock);
        try (InputSource source = SourcesInput.open(context, Sources.ALL);
            UniqueInput input =
                UniqueInput.ofCommand(
                    new UniqueInput.Setup(kafka, admin, history, source, Optional.empty()))) {
          Job job = history.job(version);
          long lastMs = decided.lastEntry().getValue().endMs();
          InputGaps everFound =
              new JobTopicRangeReader(kafka, admin, Sources.ALL).findingsBeforeAcceptance(job);
          List<Query> queries = decided.firstEntry().getValue().queriesIn(job);
          List<UniqueWindows> byQuery = UniqueWindows.of(input, version, queries);
          try {
            for (UniqueDecision decision : decided.values()) {
              for (int index = 0; index < queries.size(); index++) {
                UniqueWindows windows = byQuery.get(index);
                Query query = queries.get(index);
                UniqueDecision.Outcome published = decision.outcomes().get(index);
                long windowMs = decision.windowMs();
                BooleanSupplier replays =
                    () -> replay(windows, query, published, windowMs, lastMs, listener);
                boolean isReplayed = replays.getAsBoolean();
                // A decision does not say whether a doubt had been accepted by then.
                if (!isReplayed
                    && everFound.isInDoubt(
                        input.firstWantedFor(job, query, windowMs), decision.endMs())) {
                  input.heedAcceptances(!input.heedsAcceptances());
                  byQuery.forEach(UniqueWindows::close);
                  isReplayed = replays.getAsBoolean();
                }
                if (!isReplayed) {
                  listener.impossible(
                      windowMs,
                      "its input, or that from its `within` before, is not what it was then");
                }
              }
            }
          } finally {
            byQuery.forEach(UniqueWindows::close);
          }
        }
      } finally {
        ticking.abandon();
      }
    }
  }

  /** False if it does not come out as it was published. */
  private static boolean replay(
      UniqueWindows windows,
      Query query,
      UniqueDecision.Outcome published,
      long windowMs,
      long mostToMs,
      Replay.Listener listener) {
    try (var spool = new RecordSpool(SPOOL_BYTES)) {
      UniqueWindows.Answer answer;
      if (published.obstacle().isPresent()) {
        answer = windows.givenUp(query, windowMs, published.late(), published.obstacle().get());
      } else {
        windows.read(windowMs, mostToMs);
        answer = windows.answer(query, windowMs, published.late(), spool);
      }
      boolean isSame = answer.outcome().equals(published);
      if (isSame) {
        listener.replayed(windowMs, 0, asJson(answer));
      }
      return isSame;
    }
  }

  private static List<byte[]> asJson(UniqueWindows.Answer answer) {
    List<byte[]> records = new ArrayList<>();
    answer
        .records()
        .forEach(
            part ->
                records.addAll(
                    ArrowTable.isStream(part)
                        ? ResultBlock.parse(ByteBuffer.wrap(part)).orElseThrow().jsonRows()
                        : List.of(part)));
    return records;
  }
}
