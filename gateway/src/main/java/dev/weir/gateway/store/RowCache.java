package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of recounts, and of old results that the edge of a total needs. What is absent is read
 * from the {@link EvictedRowReader} by whoever needs it, one read at a time. Thread safe.
 */
final class RowCache {

  private static final Logger LOG = LoggerFactory.getLogger(RowCache.class);

  private final StoreRoom room;
  private final int mostAtOnce;
  private final Map<ResultLocation, ShardResult> leastRecentFirst =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Lock reading = new ReentrantLock(true);
  private volatile EvictedRowReader archive = EvictedRowReader.NONE;

  private long rowBytes;

  /**
   * The rows of the last read. They are kept even beyond the budget, or their caller would read
   * them again for ever.
   */
  private Set<ResultLocation> pinned = Set.of();

  RowCache(StoreRoom room, int mostAtOnce) {
    this.room = room;
    this.mostAtOnce = mostAtOnce;
  }

  void readFrom(EvictedRowReader source) {
    archive = source;
  }

  EvictedRowReader source() {
    return archive;
  }

  synchronized void put(ShardResult result) {
    ShardResult before = leastRecentFirst.put(result.location(), result);
    rowBytes += result.bytes();

    if (before != null) {
      rowBytes -= before.bytes();
    }
    var oldest = leastRecentFirst.values().iterator();
    while (bytes() > room.oldRowsBytes() && oldest.hasNext()) {
      ShardResult candidate = oldest.next();
      if (!pinned.contains(candidate.location())) {
        rowBytes -= candidate.bytes();
        oldest.remove();
      }
    }
  }

  synchronized long bytes() {
    return rowBytes;
  }

  /**
   * All of them, in order, or an {@link UnanswerableException} that can read those that are absent.
   */
  synchronized List<ShardResult> get(List<ResultLocation> wanted) {
    if (absent(wanted).isEmpty()) {
      return wanted.stream().map(leastRecentFirst::get).toList();
    }
    if (archive == EvictedRowReader.NONE || wanted.size() > mostAtOnce) {
      throw tooMuch();
    }
    throw new UnanswerableException(
        UnanswerableException.Why.CATCHING_UP,
        "This gateway is reading old windows from Kafka. Try again soon. A range that begins and"
            + " ends on a quarter of an hour needs none.",
        () -> read(wanted));
  }

  private synchronized List<ResultLocation> absent(List<ResultLocation> wanted) {
    return wanted.stream().filter(location -> !leastRecentFirst.containsKey(location)).toList();
  }

  private void read(List<ResultLocation> wanted) {
    reading.lock();
    try {
      pin(wanted);
      archive.read(absent(wanted), this::putWithinReason);
      if (!absent(wanted).isEmpty()) {
        throw new UnanswerableException(
            UnanswerableException.Why.FORGOTTEN,
            "Kafka no longer has the rows at the edge of that range. Begin and end it on a quarter"
                + " of an hour.");
      }
    } catch (UnanswerableException refusal) {
      throw refusal;
    } catch (RuntimeException e) {
      LOG.warn("Cannot read old windows from Kafka", e);
      throw new UnanswerableException(
          UnanswerableException.Why.CATCHING_UP,
          "This gateway cannot read old windows from Kafka. Try again soon.");
    } finally {
      reading.unlock();
    }
  }

  private synchronized void pin(List<ResultLocation> wanted) {
    pinned = Set.copyOf(wanted);
  }

  private synchronized void putWithinReason(ShardResult result) {
    put(result);
    if (bytes() / 4 > room.oldRowsBytes()) {
      pinned = Set.of();
      put(result);
      throw tooMuch();
    }
  }

  private static UnanswerableException tooMuch() {
    return new UnanswerableException(
        UnanswerableException.Why.FORGOTTEN,
        "That needs more single windows than this gateway can hold. Use quarters of an hour for"
            + " the range and any step, or start later, or raise --disk-mb.");
  }
}
