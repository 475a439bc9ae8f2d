package dev.weir.core.scan;

import static dev.weir.core.job.EventColumns.MOST_ROWS;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The loop that decodes events into {@link ColumnBlock}s, for readers, recounts, bills and {@code
 * weir query}. It allocates nothing for an event. One thread owns an instance.
 *
 * <p>It works on a {@link Stretch} of records at a time: several small batches together, or as much
 * of a batch as lies unpacked. The decoder's fast path fills the rows that it accepts, and each
 * other record is decoded by itself. An open batch's buffer is reused for the next stretch, so a
 * block that goes on first copies its texts. A block is handed on when it is full of rows or of
 * copies, when the source or the pane changes, and on request.
 */
public final class ColumnScan {

  /** Asks for some events to be joined with the rows that followed tables had at another time. */
  public interface Rejoin {
    /** The start of the pane whose rows an event is to join, in place of its own pane's. */
    OptionalLong paneOf(long paneStartMs, EventJudge judged, long stampMs);
  }

  /** Is shown each event that is invalid for some query, while the decoder can still say why. */
  public interface InvalidEventListener {
    void invalid(EventJudge judged, int partition, long offset);
  }

  /** A batch with fewer events shares its block with the next, which is worth copying its texts. */
  private static final int FEWEST_EVENTS_OF_A_BLOCK = 24;

  private static final byte[] NO_BYTES = {};

  /** That of the batch in hand. Unless it is begun, every batch is read to its end. */
  public final EarlyEnd earlyEnd = new EarlyEnd();

  private final Job job;
  private final Decoder decoder;
  private final EventJudge judge;
  private final Consumer<Selection> out;
  private final ColumnBlock block;
  private final Selection everyRow = new Selection();
  private final Event key;

  /** By source. Empty if no key gives a stratum. */
  private final KeyComparison[] keys;

  /** Null if none is asked for. */
  private final Rejoin rejoin;

  private InvalidEventListener listener = (judged, itsPartition, offset) -> {};

  /** Whether the decoder needs nothing of a record that gathering would lose, or make stale. */
  private final boolean gathers;

  private final Stretch stretch = new Stretch();

  /** Null unless some source has items. */
  private final ItemEvents items;

  // The values of the part of the stretch that the decoder has been given.
  private final int[] starts = new int[MOST_ROWS];
  private final int[] lengths = new int[MOST_ROWS];

  // By row.
  private final int[] keyStarts = new int[MOST_ROWS];
  private final int[] keyLengths = new int[MOST_ROWS];

  private final int[] listedRows = new int[MOST_ROWS];
  private int source;
  private int partition;

  /**
   * Begins a scan. Others may use the decoder between its batches.
   *
   * @param rejoin may be null
   * @param out gets all the rows of each block
   */
  public ColumnScan(CompiledJob compiled, Decoder decoder, Rejoin rejoin, Consumer<Selection> out) {
    job = compiled.job();
    this.decoder = decoder;
    this.rejoin = rejoin;
    this.out = out;
    judge = new EventJudge(compiled, decoder);
    block = new ColumnBlock(compiled);
    key = new Event(job.fields().size());
    items = job.hasItems() ? new ItemEvents(job, earlyEnd) : null;
    gathers =
        rejoin == null
            && job.encodings().stream().allMatch(encoding -> encoding.registry().isEmpty())
            && job.fields().stream().noneMatch(Field::isInHeader)
            && job.sources().list().stream()
                .flatMap(each -> each.fields().stream())
                .noneMatch(Field::isInHeader)
            && IntStream.range(0, job.fields().size()).noneMatch(job::needsFollowedRow);
    keys =
        IntStream.range(0, job.keyGivesStratum() ? job.sources().count() : 0)
            .mapToObj(each -> new KeyComparison(job, each))
            .toArray(KeyComparison[]::new);
  }

  public void showInvalidEventsTo(InvalidEventListener next) {
    listener = next;
  }

  /** Says which partition the next batches are of. It must be of one of the job's sources. */
  public void beginPartition(int next) {
    if (job.sourceOf(next) != source) {
      flush();
      source = job.sourceOf(next);
    }
    partition = next;
    decoder.beginSource(source);
  }

  /** Says which pane the next batches are of. */
  public void beginPane(long startMs) {
    if (startMs != block.paneStartMs) {
      flush();
      block.paneStartMs = startMs;
    }
  }

  /** Reads a batch. Its last events may wait for those of later batches, or for a flush. */
  public void read(EventBatch batch) {
    if (batch.events() > 0 && !gather(batch)) {
      read(batch, batch.open());
    }
  }

  /** The same for a batch that is small and ordinary. It does nothing with any other. */
  public boolean gather(EventBatch batch) {
    if (!stretch.hasRoomFor(batch)) {
      readGathered();
    }
    return gathers && (items == null || !job.hasItems(source)) && stretch.gather(batch, partition);
  }

  private void readGathered() {
    int count = stretch.gathered();
    if (count > 0) {
      stretch.forgetGathered();
      decoder.beginSource(source);
      decoder.beginBatch(block.paneStartMs, stretch);
      readStretch(stretch, count);
      flush();
      letGo();
    }
  }

  /** The same for a batch that is open, as far as its view goes. */
  public void read(EventBatch batch, EventBatch.Events records) {
    readGathered();
    EventBatch.Events at = items == null ? records : eventsIn(records, MOST_ROWS);
    // A block that ends with its batch is handed on while its texts are still in place.
    long lastOffset =
        batch.events() >= FEWEST_EVENTS_OF_A_BLOCK ? batch.nextOffset() - 1 : Long.MAX_VALUE;
    decoder.beginBatch(block.paneStartMs, at);
    while (at.next() && !earlyEnd.isBefore(at)) {
      if (judge.isEvent(at)) {
        int firstRow = readStretch(at, stretch.take(at, partition));
        if (at.offset() >= lastOffset || !block.values.copyTexts(firstRow, block.rows)) {
          flush();
        }
      } else {
        block.records++;
      }
    }
    letGo();
  }

  /** The events of an open batch of the source in hand, with at most so many items in a block. */
  public EventBatch.Events eventsIn(EventBatch.Events records, int mostItems) {
    return job.hasItems(source) ? items.begin(records, decoder.splitter(), mostItems) : records;
  }

  /** How many events the records have held besides their first, since it was last asked. */
  public long takeFurtherItems() {
    return items == null ? 0 : items.takeFurtherItems();
  }

  /** The buffer is about to be reused, and the next batch may be a long way off. */
  private void letGo() {
    decoder.expect(NO_BYTES, starts, lengths, 0);
    judge.release();
    key.clear();
  }

  /**
   * Takes an event that the caller has decoded and judged itself. The caller must flush before it
   * begins a batch, and before that batch's buffer changes.
   */
  public void add(EventJudge judged, EventBatch.Events at) {
    block.values.continueIn(at.buffer());
    block.place(block.rows, partition, at.offset(), at.item(), at.timestampMs());
    block.take(block.rows++, judged, false);
    block.records++;
    block.rowsWithKeys += keys.length > 0 && at.keyLength() > 0 ? 1 : 0;
    if (block.rows == MOST_ROWS || block.values.isFullOfCopies()) {
      flush();
    }
  }

  /** Hands on the block in hand, unless it has no records. */
  public void flush() {
    readGathered();
    if (block.records > 0) {
      everyRow.takeEveryRow(block);
      out.accept(everyRow);
    }
    discard();
  }

  /** How many events wait for their block to end. */
  public int rowsInHand() {
    return block.rows + stretch.gathered();
  }

  /** Forgets the block in hand. */
  public void discard() {
    stretch.forgetGathered();
    block.clear();
    block.values.begin(NO_BYTES);
    block.keys.begin(NO_BYTES);
  }

  /** Gives the first row whose texts may be in the batch's buffer. */
  private int readStretch(EventBatch.Events at, int count) {
    int firstRow = block.rows;
    for (int done = 0; done < count; ) {
      int more = Math.min(count - done, MOST_ROWS - block.rows);
      place(done, more);
      more = decode(at, done, more);
      if (keys.length > 0) {
        heedKeys(at.buffer(), more);
      }
      block.rows += more;
      block.records += more;
      done += more;
      if (block.rows == MOST_ROWS || block.values.isFullOfCopies()) {
        flush();
        firstRow = 0;
      }
    }
    at.moveTo(stretch.places, count - 1);
    return firstRow;
  }

  /** Notes where the records of the next rows are. */
  private void place(int from, int count) {
    block.place(stretch, from, count);
    System.arraycopy(stretch.places.valueStarts, from, starts, 0, count);
    System.arraycopy(stretch.places.valueLengths, from, lengths, 0, count);
    System.arraycopy(stretch.places.keyStarts, from, keyStarts, block.rows, count);
    System.arraycopy(stretch.places.keyLengths, from, keyLengths, block.rows, count);
  }

  /** Sets the fields of the next rows, and says how many it set before it had copied too much. */
  private int decode(EventBatch.Events at, int from, int count) {
    byte[] buffer = at.buffer();
    block.values.continueIn(buffer);
    boolean decodesAhead = count > 1 && rejoin == null && decoder.canDecodeAhead();
    if (decodesAhead) {
      decoder.decodeAhead(buffer, starts, lengths, count, block.values, block.rows);
    }
    decoder.expect(buffer, starts, lengths, decodesAhead || count == 1 ? 0 : count);
    for (int i = 0; i < count; i++) {
      if (!decodesAhead || !block.values.isValid(block.rows + i)) {
        at.moveTo(stretch.places, from + i);
        decodeOne(at, block.rows + i);
        if (block.values.isFullOfCopies()) {
          return i + 1;
        }
      }
    }
    return count;
  }

  private void decodeOne(EventBatch.Events at, int row) {
    boolean isValid = judge.decode(at);
    if (!isValid || rejoin != null) {
      judge.judge(keyOf(at.buffer(), row));
    }
    OptionalLong otherPaneMs =
        rejoin == null
            ? OptionalLong.empty()
            : rejoin.paneOf(block.paneStartMs, judge, at.timestampMs());
    if (otherPaneMs.isPresent()) {
      decoder.beginBatch(block.paneStartMs, new RecordJoinedEarlier(at, otherPaneMs.getAsLong()));
      judge.decode(at);
      judge.judge(keyOf(at.buffer(), row));
      decoder.beginBatch(block.paneStartMs, at);
    }
    if (judge.reason() != null) {
      listener.invalid(judge, block.partition(row), at.offset());
    }
    block.take(row, judge, otherPaneMs.isPresent());
  }

  /** Lets the keys of the next rows override their values. An invalid event's key has done so. */
  private void heedKeys(byte[] buffer, int count) {
    int listed =
        keys[source].list(
            block.values,
            block.rows,
            block.rows + count,
            buffer,
            keyStarts,
            keyLengths,
            listedRows);
    block.rowsWithKeys += keys[source].withKeys;
    for (int i = 0; i < listed; i++) {
      if (block.reason(listedRows[i]) == null) {
        judge.judge(keyOf(buffer, listedRows[i]), block.values, listedRows[i]);
      }
    }
  }

  private Event keyOf(byte[] buffer, int row) {
    int length = keyLengths[row];
    return length > 0 && decoder.readKey(buffer, keyStarts[row], length, key) ? key : null;
  }
}
