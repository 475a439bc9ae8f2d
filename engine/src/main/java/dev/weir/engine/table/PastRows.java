package dev.weir.engine.table;

import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowsOfPanes;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep.Chapter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads the chapters of a table's history as they are asked for. For any thread. */
public final class PastRows {

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final class Loaded {
    final long offset;
    final TableHistory history;
    long next;

    Loaded(FollowedTable table, long offset) {
      this.offset = next = offset;
      history = new TableHistory(table, offset, /* staysInChapter= */ true);
    }
  }

  private final KafkaSettings kafka;
  private final FollowedTable table;
  private final LongSupplier roomBytes;

  /** The one that was read last is last. */
  private final List<Loaded> kept = new CopyOnWriteArrayList<>();

  private volatile long goneUntilMs = Long.MIN_VALUE;

  /** It keeps one chapter, and as many more as fit in its room. */
  PastRows(KafkaSettings kafka, FollowedTable table, LongSupplier roomBytes) {
    this.kafka = kafka;
    this.table = table;
    this.roomBytes = roomBytes;
  }

  /** Lets this process decode the past events of a job, without a node. */
  public static RowsOfPanes.Offer offer(KafkaSettings kafka, JobHistory history) {
    return offer(kafka, history, /* guesses= */ false, Optional.empty());
  }

  /** The same, but where the history is unverified, the rows are those that the topic shows. */
  public static RowsOfPanes.Offer offerUnlessWrong(
      KafkaSettings kafka, JobHistory history, RowsOfTheTime instead) {
    return offer(kafka, history, /* guesses= */ false, Optional.of(instead));
  }

  /**
   * The same for one who also reads panes that are not settled. No reader has decoded those, so it
   * takes no rows for them. It still throws for a pane whose rows are gone.
   */
  public static RowsOfPanes.Offer offerOrGuess(KafkaSettings kafka, JobHistory history) {
    return offer(kafka, history, /* guesses= */ true, Optional.empty());
  }

  private static RowsOfPanes.Offer offer(
      KafkaSettings kafka, JobHistory history, boolean guesses, Optional<RowsOfTheTime> instead) {
    Map<String, PastRows> byId = new ConcurrentHashMap<>();

    LongSupplier room = () -> Runtime.getRuntime().maxMemory() / 4 / byId.size();
    return RowsOfPanes.offer(
        history.outline(history.latest()).namespace(),
        (table, paneMs) -> {
          if (instead.isPresent() && RowsOfTheTime.isWrong(history, paneMs)) {
            return instead.get().find(table, paneMs);
          }
          PastRows past = byId.computeIfAbsent(table.id(), any -> new PastRows(kafka, table, room));
          if (guesses && past.find(paneMs).isEmpty() && !past.isGone(paneMs)) {
            return new TableRows(table);
          }
          TableRows recorded = past.require(paneMs);
          return instead.isPresent() && instead.get().isMisread(recorded, paneMs)
              ? instead.get().find(table, paneMs)
              : recorded;
        });
  }

  /** It never waits. */
  Optional<TableRows> inMemory(long paneMs) {
    return kept.stream().flatMap(each -> each.history.rowsAt(paneMs).stream()).findAny();
  }

  /** How far the chapter in memory that has a pane was settled when it was read. */
  long settledMs(long paneMs) {
    return kept.stream()
        .filter(each -> each.history.rowsAt(paneMs).isPresent())
        .mapToLong(each -> each.history.settledMs())
        .min()
        .orElse(paneMs);
  }

  /** Whether a search has shown that a pane's rows are no longer kept. */
  boolean isGone(long paneMs) {
    return paneMs <= goneUntilMs;
  }

  TableRows require(long paneMs) {
    return find(paneMs)
        .orElseThrow(
            () ->
                isGone(paneMs)
                    ? new RowsGoneException(table, paneMs)
                    : new TimeoutException(
                        ("No node has recorded which rows table %s had at %s. Start one, and see"
                                + " that it can read topic %s.")
                            .formatted(table.name(), Instant.ofEpochMilli(paneMs), table.topic())));
  }

  /** Empty if the pane is gone, or not yet settled. */
  Optional<TableRows> find(long paneMs) {
    return inMemory(paneMs).or(() -> isGone(paneMs) ? Optional.empty() : load(paneMs));
  }

  private synchronized Optional<TableRows> load(long paneMs) {
    if (inMemory(paneMs).isPresent()) {
      return inMemory(paneMs);
    }
    try (HistoryTopic topic = new HistoryTopic(kafka, table, PATIENCE)) {
      if (!topic.exists()) {
        return Optional.empty();
      }
      Chapter chapter = topic.latestChapter();
      while (chapter.isWhole() && chapter.fromMs() > paneMs) {
        Optional<Chapter> before = topic.chapterBefore(chapter);
        if (before.isEmpty()) {
          goneUntilMs = chapter.fromMs() - 1;
          return Optional.empty();
        }
        chapter = before.get();
      }
      Loaded loaded = makeRoomFor(chapter.offset());
      topic.read(
          loaded.next,
          topic.end(),
          (record, step) -> {
            loaded.history.take(record.offset(), step);
            loaded.next = record.offset() + 1;
          },
          loaded.history::hasEnded);
      Chapter read = loaded.history.chapter();
      if (read.isWhole() && read.fromMs() > paneMs) {
        goneUntilMs = read.fromMs() - 1; // It is the first, and no step has named it yet.
      }
      return loaded.history.rowsAt(paneMs);
    }
  }

  private Loaded makeRoomFor(long offset) {
    Optional<Loaded> begun = kept.stream().filter(each -> each.offset == offset).findAny();
    if (begun.isPresent()) {
      return begun.get();
    }
    while (!kept.isEmpty() && bytes() + bytes() / kept.size() > roomBytes.getAsLong()) {
      kept.remove(0);
    }
    Loaded loaded = new Loaded(table, offset);
    kept.add(loaded);
    return loaded;
  }

  private long bytes() {
    return kept.stream().mapToLong(each -> each.history.bytes()).sum();
  }
}
