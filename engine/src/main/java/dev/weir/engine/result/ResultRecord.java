package dev.weir.engine.result;

import java.util.Optional;

/** What each kind of record in a topic of results says about the window that it is of. */
public interface ResultRecord {
  /** More than any job has. */
  int MOST_SHARDS = 1 << 16;

  String query();

  long startMs();

  long endMs();

  int shard();

  boolean late();

  /**
   * A {@link ShardWindowRecord}, a {@link LateMark} or a {@link ResultRow}, for a reader that does
   * not know the job. Empty for anything that somebody else has written to the topic.
   */
  static Optional<ResultRecord> parse(byte[] value) {
    return Optional.<ResultRecord>empty()
        .or(() -> ShardWindowRecord.parse(value).filter(window -> window.endMs() > 0))
        .or(() -> LateMark.parse(value))
        .or(() -> ResultRow.parse(value))
        .filter(record -> record.shard() >= 0 && record.shard() < MOST_SHARDS);
  }
}
