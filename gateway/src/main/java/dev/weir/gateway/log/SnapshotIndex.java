package dev.weir.gateway.log;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.store.DaySumsSnapshot;
import dev.weir.gateway.store.ResultsCursor;
import dev.weir.gateway.store.ShardQuarterHourSums;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A {@link DaySumsSnapshot} as it is saved: its cursors, and where in the sums topic each of its
 * parts is.
 *
 * @param origin names the job and the topics to which the cursors refer
 */
record SnapshotIndex(
    String origin,
    ResultsCursor results,
    ResultsCursor recounts,
    Map<ShardQuarterHourSums.Key, Part> parts) {

  private static final int VERSION = 1;

  record Part(ShardQuarterHourSums.Edition edition, long offset) {

    /**
     * Whether a new index can refer to this saved part instead of saving the given edition again.
     */
    boolean standsFor(ShardQuarterHourSums.Edition other) {
      return edition.results() == other.results()
          && edition.recounts() == other.recounts()
          && (edition.hasSums() || !other.hasSums());
    }
  }

  /** Grows with each result and recount. */
  long progress(int shards) {
    return IntStream.range(0, shards).mapToLong(s -> results.offset(s) + recounts.offset(s)).sum();
  }

  /** How many results and recounts a snapshot has that this one lacks. */
  long lacks(DaySumsSnapshot snapshot) {
    long lacking = 0;
    for (ShardQuarterHourSums sums : snapshot.sums()) {
      ShardQuarterHourSums.Edition theirs = sums.edition();
      Part part = parts.get(sums.key());
      lacking += Math.max(0, theirs.results() - (part == null ? 0 : part.edition.results()));
      lacking += Math.max(0, theirs.recounts() - (part == null ? 0 : part.edition.recounts()));
    }
    return lacking;
  }

  byte[] toBytes(int shards) {
    WireWriter out = new WireWriter().number(VERSION).text(origin);
    for (ResultsCursor cursor : new ResultsCursor[] {results, recounts}) {
      IntStream.range(0, shards).forEach(shard -> out.number(cursor.offset(shard)));
    }
    out.number(parts.size());
    parts.forEach(
        (key, part) -> {
          out.text(key.query()).number(key.shard()).number(key.periodMs());
          out.number(part.edition.results()).number(part.edition.recounts());
          out.flag(part.edition.hasSums()).number(part.offset);
        });
    return out.seal();
  }

  /** Empty unless the bytes are whole, of this version, and from this origin. */
  static Optional<SnapshotIndex> parse(byte[] bytes, String origin, int shards) {
    return WireReader.parse(
        bytes,
        in -> in.number() == VERSION && origin.equals(in.text()) ? read(in, origin, shards) : null);
  }

  private static SnapshotIndex read(WireReader in, String origin, int shards) {
    ResultsCursor results = cursor(in, shards);
    ResultsCursor recounts = cursor(in, shards);
    Map<ShardQuarterHourSums.Key, Part> parts = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      var key = new ShardQuarterHourSums.Key(in.text(), in.integer(), in.number());
      var edition = new ShardQuarterHourSums.Edition(in.integer(), in.integer(), in.flag());
      if (key.shard() < 0 || key.shard() >= shards) {
        return null;
      }
      parts.put(key, new Part(edition, in.number()));
    }
    return new SnapshotIndex(origin, results, recounts, parts);
  }

  private static ResultsCursor cursor(WireReader in, int shards) {
    long[] offsets = new long[shards];
    Arrays.setAll(offsets, shard -> in.number());
    return new ResultsCursor(offsets);
  }
}
