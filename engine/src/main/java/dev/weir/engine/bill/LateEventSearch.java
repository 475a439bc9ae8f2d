package dev.weir.engine.bill;

import static java.util.stream.Collectors.toMap;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.Shortfall;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.CurrentLogEnds;
import dev.weir.engine.scan.RangeQueue;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the input on either side of a bill's panes, and counts the events whose own time is in the
 * bill. None of those is in its sums, wherever it lies, so this needs no cuts and no node. Behind
 * an open transaction it counts every event, since any may yet be committed.
 *
 * @param paneMs the nearest pane on that side, which it takes all those events to be in
 * @param newTotals gives empty totals with the bill's classifier
 */
record LateEventSearch(
    KafkaSettings kafka,
    Admin admin,
    InputPartitions input,
    long paneMs,
    Supplier<ExactTotals> newTotals) {

  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** One partition's offsets, of which those from {@code stable} on may not be committed. */
  private record Tail(int partition, long from, long stable, long to) {}

  /** Adds what it finds after each partition's offset to a bill's totals. */
  void addAfter(ExactTotals bill, Map<Integer, Long> readTo, int threads) {
    add(bill, () -> tails(readTo), threads);
  }

  /** The same for so many offsets before each, which an uncertain cut may have put there. */
  void addBefore(ExactTotals bill, Map<Integer, Long> readFrom, long offsets, int threads) {
    add(bill, () -> tailsBefore(readFrom, offsets), threads);
  }

  /** Any offset that was deleted after a partition's may have held a late event. */
  void noteDeletedAfter(ExactTotals bill, Map<Integer, Long> readTo) {
    long deleted =
        offsets(readTo.keySet(), OffsetSpec.earliest(), READ_UNCOMMITTED).entrySet().stream()
            .mapToLong(start -> Math.max(0, start.getValue() - readTo.get(start.getKey())))
            .sum();
    if (deleted > 0) {
      String why = "%d later records are deleted".formatted(deleted);
      bill.note(Shortfall.ofUnseenInput(deleted * bill.mostItems(), why).withRemedy(""));
    }
  }

  private List<Tail> tailsBefore(Map<Integer, Long> ends, long offsets) {
    Map<Integer, Long> starts = offsets(ends.keySet(), OffsetSpec.earliest(), READ_UNCOMMITTED);
    List<Tail> tails = new ArrayList<>();
    ends.forEach(
        (p, end) -> tails.add(new Tail(p, Math.max(starts.get(p), end - offsets), end, end)));
    tails.removeIf(tail -> tail.from >= tail.to);
    return tails;
  }

  private void add(ExactTotals bill, Supplier<List<Tail>> where, int threads) {
    try {
      RangeQueue<Tail> tails = RangeQueue.of(where.get());
      AtomicLong absent = new AtomicLong();
      tails.run(threads, () -> count(tails, absent)).forEach(bill::countLate);
      if (absent.get() > 0) {
        bill.note(
            new Shortfall(
                ShortfallCause.LATE_INPUT,
                absent.get() * bill.mostItems(),
                "Up to %d other records are compacted away, and may have been late events of this time."
                    .formatted(absent.get())));
      }
    } catch (KafkaException e) {
      bill.note(
          new Shortfall(
              ShortfallCause.LATE_INPUT,
              Shortfall.UNKNOWN,
              "The rest of the log could not be searched for late events: "
                  + e.getMessage()
                  + "."));
    }
  }

  private List<Tail> tails(Map<Integer, Long> readTo) {
    Map<Integer, Long> starts = offsets(readTo.keySet(), OffsetSpec.earliest(), READ_UNCOMMITTED);
    Map<Integer, Long> stable = offsets(readTo.keySet(), OffsetSpec.latest(), READ_COMMITTED);
    var ends =
        new CurrentLogEnds(kafka, admin).of(readTo.keySet().stream().map(input::at).toList());
    List<Tail> tails = new ArrayList<>();
    readTo.forEach(
        (partition, offset) -> {
          long from = Math.max(offset, starts.get(partition));
          long end = ends.get(input.at(partition));
          if (from < end) {
            tails.add(new Tail(partition, from, Math.max(from, stable.get(partition)), end));
          }
        });
    return tails;
  }

  private Map<Integer, Long> offsets(
      Set<Integer> partitions, OffsetSpec which, IsolationLevel level) {
    Map<TopicPartition, OffsetSpec> asked =
        partitions.stream().collect(toMap(input::at, p -> which));
    return KafkaFutures.await(admin.listOffsets(asked, new ListOffsetsOptions(level)).all())
        .entrySet()
        .stream()
        .collect(toMap(each -> input.numberOf(each.getKey()), each -> each.getValue().offset()));
  }

  /** Reads tails until none is left, and adds up their offsets that have no record. */
  private ExactTotals count(RangeQueue<Tail> tails, AtomicLong absent) {
    ExactTotals found = newTotals.get();
    try (var committed = new BlockingBatchFetcher(kafka, input);
        var uncommitted = BlockingBatchFetcher.ofUncommitted(kafka, input)) {
      for (var next = tails.take(); next.isPresent(); next = tails.take()) {
        Tail tail = next.get();
        absent.addAndGet(tail.to - tail.from);
        Consumer<FetchedBatch> add =
            batch -> {
              found.add(paneMs, batch);
              absent.addAndGet(-batch.offsetsFilled(tail.from, tail.to));
            };
        found.beginPartition(tail.partition);
        committed.read(tail.partition, tail.from, tail.stable, PATIENCE, add);
        uncommitted.read(tail.partition, tail.stable, tail.to, PATIENCE, add);
      }
    }
    return found;
  }
}
