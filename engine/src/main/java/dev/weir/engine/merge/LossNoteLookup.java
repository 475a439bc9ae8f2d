package dev.weir.engine.merge;

import dev.weir.core.sample.LossNote;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads a shard's {@link LossNote}s in the background, whenever its merger may have missed some
 * partials. A note is saved before its partial is sent, so a search that begins afterwards finds
 * the note of each one that was missed. One thread owns an instance.
 */
final class LossNoteLookup {

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Supplier<CompletableFuture<List<LossNote>>> searches;
  private boolean isWanted;

  /** Null unless a search is under way. */
  private CompletableFuture<List<LossNote>> search;

  LossNoteLookup(Supplier<CompletableFuture<List<LossNote>>> searches) {
    this.searches = searches;
  }

  /** Asks for a search that begins after this call. */
  void want() {
    isWanted = true;
  }

  /** Whether the merger must not publish, since it may lack a note. */
  boolean isPending() {
    return isWanted || search != null;
  }

  /** Hands over what has been found. It throws if a search has failed, and later tries again. */
  void step(Consumer<LossNote> each) {
    if (search != null && search.isDone()) {
      var done = search;
      search = null;
      try {
        done.join().forEach(each);
      } catch (CompletionException e) {
        isWanted = true;
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
    if (search == null && isWanted) {
      search = searches.get();
      isWanted = false;
    }
  }

  /** Begins to read a version's notes from a time on. No open transaction hides any. */
  static CompletableFuture<List<LossNote>> search(
      KafkaSettings kafka, JobManifest version, TopicPartition decisions, long fromMs) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<LossNote> notes = new ArrayList<>();
          try (var reader = new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, PATIENCE)) {
            reader.readSince(
                decisions,
                fromMs,
                RecordSink.of(record -> LossNote.parse(record.value()).ifPresent(notes::add))
                    .unless(record -> !Arrays.equals(record.key(), TopicNames.lossNoteKey()))
                    .unless(version::isForeign)
                    .mending());
          }
          return notes;
        },
        DecisionsTopicReader::inOwnThread);
  }
}
