package dev.weir.query.table;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * One record of a table's {@linkplain TableHistory history}.
 *
 * @param after the offset of the step that it follows, or {@link #NO_OFFSET}
 * @param chapter the latest whole chapter before this step
 * @param begins whether it is the first step of a chapter
 * @param completesFromMs if it makes that chapter whole, the first time for which that holds; or
 *     else {@link #NEVER}
 * @param settledMs no later step changes the rows of a pane that starts at or before this time
 * @param source how far the table's topic has been copied, with these changes
 */
public record TableStep(
    long after,
    Chapter chapter,
    boolean begins,
    long completesFromMs,
    long settledMs,
    SourceReach source,
    List<RowChange> changes) {

  public static final long NO_OFFSET = -1;
  public static final long NEVER = Long.MAX_VALUE;

  private static final int VERSION = 1;

  /**
   * A step ends by deleting this key, which no row has, unless its source {@code rereads}. Its last
   * byte is the format that last changed what a record means. So the rows that earlier builds made,
   * some of them wrongly, are made again.
   */
  private static final byte[] ROWS_ARE_READ = {0, 'w', 'e', 'i', 'r', 6};

  /** The time of this key's deletion is the {@code foundMs} of the step's later changes. */
  private static final byte[] FOUND_AT = {0, 'w', 'e', 'i', 'r', ' ', 'f', 'o', 'u', 'n', 'd'};

  /** A key that begins so is deleted only to carry the source's {@code lastRecords}. */
  private static final byte[] LAST_RECORDS = {0, 'w', 'e', 'i', 'r', ' ', 'l', 'a', 's', 't'};

  /**
   * The last record that was copied of a partition, by which a topic that was cut back is noticed.
   *
   * @param leaderEpoch negative if it is not known
   */
  public record LastRecord(int partition, long offset, int leaderEpoch, long hash) {
    private void write(WireWriter out) {
      out.number(partition).number(offset).number(leaderEpoch + 1L).word(hash);
    }

    private static LastRecord read(WireReader in) {
      return new LastRecord((int) in.number(), in.number(), (int) (in.number() - 1), in.word());
    }
  }

  /**
   * A place from which the history can be read.
   *
   * @param fromMs the first time for which it holds; {@link #NEVER} in place of a chapter, while
   *     the first is being written at or after this offset
   */
  public record Chapter(long offset, long fromMs) {
    public boolean isWhole() {
      return fromMs != NEVER;
    }
  }

  /**
   * How far a table's topic has been copied.
   *
   * @param offsets the next to copy, by partition
   * @param freshMs every change that could be read at this time has been copied
   * @param sweeps whether rows are yet to be deleted that the topic no longer has
   * @param isAbsent whether the topic has been deleted, and not yet made again and written to
   * @param rereads whether rows are yet to be made again of their records
   * @param lastRecords none for a partition of which this release has copied no record
   */
  public record SourceReach(
      String topicId,
      List<Long> offsets,
      long freshMs,
      boolean sweeps,
      boolean isAbsent,
      boolean rereads,
      List<LastRecord> lastRecords) {
    public static final SourceReach NOTHING =
        new SourceReach("", List.of(), 0, false, false, false, List.of());

    public long offsetsCopied() {
      return offsets.stream().mapToLong(Long::longValue).sum();
    }
  }

  /** Whether it ends by saying that an earlier format had read all rows. */
  public boolean hasEarlierMark() {
    byte[] key = changes.isEmpty() ? new byte[0] : changes.get(changes.size() - 1).recordKey();
    return key.length == ROWS_ARE_READ.length
        && Arrays.mismatch(key, ROWS_ARE_READ) == key.length - 1;
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).word(after);
    out.number(chapter.offset).word(chapter.fromMs).flag(begins).word(completesFromMs);
    out.word(settledMs).text(source.topicId).list(source.offsets, (next, to) -> to.number(next));
    out.number(source.freshMs).flag(source.sweeps).flag(source.isAbsent);
    List<RowChange> all = new ArrayList<>();
    long foundMs = 0;
    for (RowChange change : changes) {
      if (change.foundMs() != foundMs) {
        foundMs = change.foundMs();
        all.add(new RowChange(FOUND_AT, null, foundMs));
      }
      all.add(change);
    }
    if (!source.lastRecords.isEmpty()) {
      var key = new WireWriter().copy(LAST_RECORDS, 0, LAST_RECORDS.length);
      all.add(new RowChange(key.list(source.lastRecords, LastRecord::write).seal(), null, 0));
    }
    if (!source.rereads) {
      all.add(new RowChange(ROWS_ARE_READ, null, 0));
    }
    return out.list(all, TableStep::write).seal();
  }

  private static void write(RowChange change, WireWriter out) {
    out.bytes(change.recordKey()).flag(change.cells() != null);
    if (change.cells() != null) {
      out.bytes(change.cells());
    }
    out.number(change.fromMs());
  }

  private static RowChange readChange(WireReader in) {
    return new RowChange(in.bytes(), in.flag() ? in.bytes() : null, in.number());
  }

  private static Optional<List<LastRecord>> lastRecordsIn(byte[] key) {
    if (Arrays.mismatch(key, LAST_RECORDS) != LAST_RECORDS.length) {
      return Optional.empty();
    }
    return WireReader.parse(
        key,
        in -> {
          in.bytes(LAST_RECORDS.length);
          return in.last(in.list(LastRecord::read));
        });
  }

  public static Optional<TableStep> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? in.last(read(in)) : null);
  }

  private static TableStep read(WireReader in) {
    long after = in.word();
    Chapter chapter = new Chapter(in.number(), in.word());
    boolean begins = in.flag();
    long completesFromMs = in.word();
    long settledMs = in.word();
    String topicId = in.text();
    List<Long> offsets = in.list(WireReader::number);
    long freshMs = in.number();
    boolean sweeps = in.flag();
    boolean isAbsent = in.flag();
    List<RowChange> changes = new ArrayList<>();
    long foundMs = 0;
    List<LastRecord> last = List.of();
    for (RowChange change : in.list(TableStep::readChange)) {
      Optional<List<LastRecord>> carried = lastRecordsIn(change.recordKey());
      if (carried.isPresent()) {
        last = carried.get();
      } else if (Arrays.equals(change.recordKey(), FOUND_AT)) {
        foundMs = change.fromMs();
      } else {
        changes.add(new RowChange(change.recordKey(), change.cells(), change.fromMs(), foundMs));
      }
    }
    boolean rereads = !changes.removeIf(each -> Arrays.equals(each.recordKey(), ROWS_ARE_READ));
    var source = new SourceReach(topicId, offsets, freshMs, sweeps, isAbsent, rereads, last);
    return new TableStep(after, chapter, begins, completesFromMs, settledMs, source, changes);
  }
}
