package dev.weir.tools.verify.audit;

import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.tools.verify.audit.ParsedResultRecord.Closing;
import dev.weir.tools.verify.audit.ParsedResultRecord.Row;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Everything that was published for one window of one query, sorted by shard but not judged. */
final class PublishedWindow {

  /** What was published for one shard. */
  static final class Shard {
    final int number;
    final List<Row> rows = new ArrayList<>();
    final List<Closing> closings = new ArrayList<>();
    final List<ResultWithCommitTime> deliveries = new ArrayList<>();
    int laterMarks;

    private Shard(int number) {
      this.number = number;
    }

    long committedMs() {
      return deliveries.stream().mapToLong(ResultWithCommitTime::committedMs).max().orElseThrow();
    }

    boolean isMarkedLate() {
      return saysItIsLate() || laterMarks > 0;
    }

    boolean saysItIsLate() {
      return closings.stream().anyMatch(closing -> closing.heading().late());
    }
  }

  private final Query query;
  private final ResultSchedule schedule;
  private final long startMs;
  private final long endMs;
  private final Map<Integer, Shard> shards = new TreeMap<>();

  PublishedWindow(Query query, ResultSchedule schedule, long endMs) {
    this.query = query;
    this.schedule = schedule;
    this.startMs = schedule.windows().startOf(endMs);
    this.endMs = endMs;
  }

  void add(ParsedResultRecord.WellFormed result, ResultWithCommitTime delivery) {
    Shard shard = shards.computeIfAbsent(result.heading().shard(), Shard::new);
    shard.deliveries.add(delivery);
    if (result instanceof Row row) {
      shard.rows.add(row);
    } else {
      shard.closings.add((Closing) result);
    }
  }

  /** A mark may outlive its result, which retention deletes first. */
  void add(ParsedResultRecord.Mark mark) {
    if (shards.containsKey(mark.shard())) {
      shards.get(mark.shard()).laterMarks++;
    }
  }

  Query query() {
    return query;
  }

  long startMs() {
    return startMs;
  }

  long endMs() {
    return endMs;
  }

  long closeMs() {
    return endMs + schedule.latenessMs();
  }

  long deadlineMs() {
    return schedule.dueMs(endMs);
  }

  /** Whether a job that began with some pane, or earlier, must publish it. */
  boolean isOwed(long firstPaneMs) {
    return endMs >= schedule.firstEndMs(firstPaneMs);
  }

  /** The same for windows that hold the same events, whose bounds therefore miss together. */
  long trial() {
    return Math.floorDiv(endMs - 1, schedule.windows().sizeMs());
  }

  boolean isPublished() {
    return !shards.isEmpty();
  }

  List<Row> rows() {
    return shards().stream().flatMap(shard -> shard.rows.stream()).toList();
  }

  /** Whether it says that every event was read, and that none of its bounds is an estimate. */
  boolean isWhollyExact() {
    List<Closing> closings = closings();
    return isComplete()
        && !admitsMissingInput()
        && closings.stream()
            .allMatch(
                closing ->
                    closing.eventsDecoded() == closing.events()
                        && closing.unlisted().values().stream().allMatch(PublishedBound::isExact))
        && rows().stream()
            .filter(row -> row.basis() != Basis.SKETCHED)
            .allMatch(
                row ->
                    !row.uncertain() && row.measures().stream().allMatch(PublishedBound::isExact));
  }

  Collection<Shard> shards() {
    return shards.values();
  }

  List<Closing> closings() {
    return shards().stream().flatMap(shard -> shard.closings.stream()).toList();
  }

  /** How many shards the first window record says there are, or 1 if there is none. */
  int shardCount() {
    return closings().stream().mapToInt(Closing::shards).findFirst().orElse(1);
  }

  boolean isClosed(int shard) {
    return shards.containsKey(shard) && !shards.get(shard).closings.isEmpty();
  }

  boolean isComplete() {
    for (int shard = Math.max(0, shardCount() - 1); shard >= 0; shard--) {
      if (!isClosed(shard)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it says that it may be less accurate than its target, as when it lacks a group. */
  boolean admitsInaccuracy() {
    return closings().stream()
        .anyMatch(closing -> closing.heading().reasons().contains(DegradedReasons.ACCURACY));
  }

  boolean admitsMissingInput() {
    return closings().stream().anyMatch(Closing::missesInput);
  }

  boolean isOnTime(Shard shard) {
    return isClosed(shard.number) && !shard.isMarkedLate() && shard.committedMs() <= deadlineMs();
  }

  /** Says where something was found. */
  String at(String what) {
    String end = schedule.overlaps() ? " to " + endMs : "";
    return "%s, window %d%s (%s): %s"
        .formatted(query.name(), startMs, end, Instant.ofEpochMilli(startMs), what);
  }
}
