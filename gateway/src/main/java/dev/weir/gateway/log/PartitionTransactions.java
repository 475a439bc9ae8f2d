package dev.weir.gateway.log;

import dev.weir.core.failover.AwaitedReceipts;
import dev.weir.gateway.row.ShardResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The open transactions of one partition. Mergers of two versions of a job, the composer and
 * recounters write side by side, so transactions may end in another order than they began. A cursor
 * is an offset, and the rule for all of them is that it never passes what is still undecided.
 *
 * <p>A stream's cursor is for one query, so a result waits only for an earlier one of its own
 * query. That of saved sums is for all queries, and stops at {@link #firstUnsettledOffset}.
 *
 * <p>A result also waits for its {@linkplain AwaitedReceipts receipt}, or until it is known to have
 * none, so that an answer never has to change from on time to late.
 */
final class PartitionTransactions {
  private record Open(ShardResultParser parser, int epoch, long firstOffset) {}

  private record Committed(Open open, long atMs) {}

  private final boolean streamed;
  private final Map<Long, Open> byProducer = new HashMap<>();

  /** Those whose rows other threads are still sorting, and any that were committed after them. */
  private final Queue<Committed> unfinished = new ArrayDeque<>();

  /** Committed, but with no receipt yet, or behind an undecided result of the same query. */
  private final List<ShardResult> held = new ArrayList<>();

  private final AwaitedReceipts receipts = new AwaitedReceipts();

  private long lastTornOffset = -1;

  /** Only results that are {@code streamed} are held back. */
  PartitionTransactions(boolean streamed) {
    this.streamed = streamed;
  }

  /**
   * The parser of a producer's transaction. If it has none, one begins at the offset. One of an
   * earlier epoch has lost its marker, and may have been aborted, so it is dropped.
   */
  Optional<ShardResultParser> parserOf(
      long producerId, int epoch, long offset, Supplier<Optional<ShardResultParser>> parsers) {
    byProducer.computeIfPresent(producerId, (id, known) -> known.epoch == epoch ? known : null);
    Open open =
        byProducer.computeIfAbsent(
            producerId,
            id -> parsers.get().map(parser -> new Open(parser, epoch, offset)).orElse(null));
    return Optional.ofNullable(open).map(Open::parser);
  }

  AwaitedReceipts receipts() {
    return receipts;
  }

  void commit(long producerId, long committedMs) {
    Open ended = byProducer.remove(producerId);
    if (ended != null) {
      unfinished.add(new Committed(ended, committedMs));
      takeFinished();
    }
  }

  private void takeFinished() {
    while (isSorting() && !unfinished.element().open.parser.isBusy()) {
      Committed next = unfinished.remove();
      lastTornOffset = Math.max(lastTornOffset, next.open.parser.lastTornOffset());
      held.addAll(next.open.parser.commit(next.atMs));
    }
  }

  /** Whether a committed result waits for other threads, and so needs a later {@link #release}. */
  boolean isSorting() {
    return !unfinished.isEmpty();
  }

  void abort(long producerId) {
    byProducer.remove(producerId);
  }

  /** Returns the results that may now be used. */
  List<ShardResult> release() {
    takeFinished();
    if (isSorting()) {
      return List.of();
    }
    Map<String, Long> firstAwaiting = new HashMap<>();
    held.stream()
        .filter(this::awaitsReceipt)
        .forEach(
            result -> firstAwaiting.merge(result.summary().query(), result.offset(), Math::min));
    List<ShardResult> free =
        held.stream()
            .filter(result -> !mustWait(result, firstAwaiting))
            .sorted(Comparator.comparingLong(ShardResult::offset))
            .toList();
    Set<Long> freed = free.stream().map(ShardResult::offset).collect(Collectors.toSet());
    held.removeIf(result -> freed.contains(result.offset()));
    List<ShardResult> judged =
        free.stream()
            .map(result -> receipts.isLate(result.offset()) ? result.withoutReceipt() : result)
            .toList();
    receipts.forgetBefore(firstUnsettledOffset());
    return judged;
  }

  /** It is given, by query, the offset of the first result that awaits its receipt. */
  private boolean mustWait(ShardResult result, Map<String, Long> firstAwaiting) {
    return streamed
        && (byProducer.values().stream().anyMatch(open -> open.parser.precedes(result))
            || firstAwaiting.getOrDefault(result.summary().query(), Long.MAX_VALUE)
                <= result.offset());
  }

  private boolean awaitsReceipt(ShardResult result) {
    return receipts.isUndecided(result.offset());
  }

  boolean awaitsReceipts() {
    return held.stream().anyMatch(this::awaitsReceipt);
  }

  boolean holdsAny() {
    return !held.isEmpty() || isSorting();
  }

  /** Whether every record has been given out in a result, or dropped. */
  boolean isIdle() {
    return !awaitsReceipts()
        && !isSorting()
        && byProducer.values().stream().allMatch(open -> open.parser.isIdle());
  }

  /** Where to read from to get all that has yet to be given out, or the largest long. */
  long firstUnsettledOffset() {
    return LongStream.concat(
            Stream.concat(byProducer.values().stream(), unfinished.stream().map(Committed::open))
                .mapToLong(Open::firstOffset),
            held.stream().mapToLong(result -> result.location().firstOffset()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The offset of the last result left out because reading began among its rows, or -1. */
  long lastTornOffset() {
    return lastTornOffset;
  }
}
