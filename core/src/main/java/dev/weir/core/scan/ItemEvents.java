package dev.weir.core.scan;

import static dev.weir.core.scan.EventBlock.MOST_EVENTS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.ItemSplitter;
import dev.weir.core.job.Job;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A view of a batch in which each item of a record is an event, with that record's offset, key,
 * stamp and headers. A record with no item appears as a tombstone. It copies a stretch of items at
 * a time, of as many records as lie unpacked, so that the decoder's fast path sees whole blocks.
 * One thread owns an instance.
 */
final class ItemEvents implements EventBatch.Events {
  /** A stretch ends here, so that it stays in the core's second cache. */
  private static final int FULL_BYTES = 128 << 10;

  /** A decoder's padding, and room for it to use whole vectors to the end. */
  private static final int SPARE_BYTES = Decoder.PADDING + 1024;

  /** With no more items than this, no record can repeat too much. */
  private static final int FEW_ITEMS = 32;

  /** The headers that the job reads. */
  private final List<byte[]> headerNames;

  /** For a record that could not be unpacked. */
  private final ItemSplitter.Refused noValue;

  private final EarlyEnd earlyEnd;

  private EventBatch.Events records;
  private ItemSplitter splitter;
  private int mostInStretch;

  // The records that lie unpacked, the next to be split, and what is left of the one before it.
  private final EventBlock unpacked = new EventBlock();
  private int recordCount;
  private int nextRecord;
  private int itemCount;
  private int nextItem;

  /** Null unless the record is invalid for a reason that its splitter cannot see. */
  private ItemSplitter.Refused refused;

  private long furtherItems;
  private int emptyRecords;

  // The stretch of items.
  private byte[] buffer = {};
  private final EventBlock places = new EventBlock();
  private final int[] recordOf = new int[MOST_EVENTS];
  private final int[] numbers = new int[MOST_EVENTS];
  private final ItemSplitter.Note[] notes = new ItemSplitter.Note[MOST_EVENTS];
  private int size;
  private int index;

  // The headers of one record that have been asked for, since a record may have very many.
  private final Map<ByteBuffer, Optional<byte[]>> headers = new HashMap<>();
  private long offsetOfHeaders;

  ItemEvents(Job job, EarlyEnd earlyEnd) {
    this.earlyEnd = earlyEnd;
    headerNames =
        Stream.concat(
                job.fields().stream(),
                job.sources().list().stream().flatMap(source -> source.fields().stream()))
            .flatMap(field -> field.reading().header().stream())
            .distinct()
            .map(name -> name.getBytes(UTF_8))
            .toList();
    noValue = new ItemSplitter.Refused("no value", job.mostItems());
  }

  /** See {@link ColumnScan#takeFurtherItems}. */
  long takeFurtherItems() {
    long taken = furtherItems;
    furtherItems = 0;
    return taken;
  }

  /**
   * Starts on a batch.
   *
   * @param mostInStretch 1 for a caller that takes the events of a block to have consecutive
   *     offsets
   */
  ItemEvents begin(EventBatch.Events records, ItemSplitter splitter, int mostInStretch) {
    this.records = records;
    this.splitter = splitter;
    this.mostInStretch = mostInStretch;
    recordCount = nextRecord = itemCount = nextItem = emptyRecords = size = 0;
    headers.clear();
    return this;
  }

  @Override
  public boolean next() {
    size = index = 0;
    if (emptyRecords == 0 && nextItem == itemCount && !reachesRecord()) {
      letGo();
      return false;
    }
    if (emptyRecords == 0) {
      fill();
    }
    if (size == 0) {
      emptyRecords--;
    } else {
      moveTo(places, 0);
    }
    return true;
  }

  /** Goes to the next record, unless the batch ends before it. */
  private boolean reachesRecord() {
    if (nextRecord == recordCount && !takeRecords()) {
      return false;
    } else if (nextRecord == recordCount) {
      return true; // A tombstone.
    }
    records.moveTo(unpacked, nextRecord);
    return !earlyEnd.isBefore(records);
  }

  private boolean takeRecords() {
    if (recordCount > 0) {
      records.moveTo(unpacked, recordCount - 1);
    }
    recordCount = nextRecord = 0;
    if (!records.next()) {
      return false;
    }
    if (records.isTombstone()) {
      emptyRecords++;
    } else {
      recordCount = records.takeBlock(unpacked);
    }
    return true;
  }

  /** If the batch is to end early, the stretch ends with a record. */
  private void fill() {
    boolean endsWithRecord = earlyEnd.isDue();
    for (int end = 0; size < mostInStretch && end < FULL_BYTES; ) {
      if (nextItem < itemCount) {
        end = copyItem(end);
      } else if (nextRecord < recordCount && !(endsWithRecord && size > 0)) {
        splitRecord();
      } else {
        return;
      }
    }
  }

  private void splitRecord() {
    int length = unpacked.valueLengths[nextRecord];
    records.moveTo(unpacked, nextRecord);
    refused = length <= 0 && !records.hasEmptyValue() ? noValue : null;
    itemCount =
        refused != null
            ? 1
            : splitter.split(records.buffer(), unpacked.valueStarts[nextRecord], length);
    if (itemCount > FEW_ITEMS && itemCount * sharedBytes() > ItemSplitter.MOST_REPEATED_BYTES) {
      refused = ItemSplitter.Refused.ofRepeats(itemCount);
      itemCount = 1;
    }
    if (itemCount == 0) {
      emptyRecords++;
    } else {
      ItemSplitter.Note first = refused != null ? refused : splitter.noteOf(0);
      furtherItems += itemCount * ItemSplitter.eventsOf(first) - 1;
    }
    nextItem = 0;
    nextRecord++;
  }

  /** Of the key and the headers that every item of the record in hand has. */
  private long sharedBytes() {
    long bytes = unpacked.keyLengths[nextRecord];
    for (byte[] name : headerNames) {
      byte[] value = header(name);
      bytes += value == null ? 0 : value.length;
    }
    return bytes;
  }

  /** Gives where the item ends. A record's key is copied once for each stretch. */
  private int copyItem(int at) {
    int record = nextRecord - 1;
    int keyLength = unpacked.keyLengths[record];
    int length = refused != null ? 0 : splitter.lengthOf(nextItem);
    boolean hasKey = size > 0 && recordOf[size - 1] == record;
    int start = hasKey ? at : at + keyLength;
    if (start + length + SPARE_BYTES > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(start + length, 2 * FULL_BYTES) + SPARE_BYTES);
    }
    if (!hasKey && keyLength > 0) {
      System.arraycopy(records.buffer(), unpacked.keyStarts[record], buffer, at, keyLength);
    }
    if (refused == null) {
      splitter.write(nextItem, buffer, start);
    }
    places.set(size, hasKey ? places.keyStarts[size - 1] : at, keyLength, start, length);
    notes[size] = refused != null ? refused : splitter.noteOf(nextItem);
    recordOf[size] = record;
    numbers[size++] = nextItem++;
    return start + length;
  }

  /** An item may be huge, and the next batch a long way off. */
  private void letGo() {
    Arrays.fill(notes, null);
    headers.clear();
    buffer = buffer.length > 2 * FULL_BYTES + SPARE_BYTES ? new byte[0] : buffer;
  }

  @Override
  public int takeBlock(EventBlock into) {
    System.arraycopy(places.keyStarts, 0, into.keyStarts, 0, size);
    System.arraycopy(places.keyLengths, 0, into.keyLengths, 0, size);
    System.arraycopy(places.valueStarts, 0, into.valueStarts, 0, size);
    System.arraycopy(places.valueLengths, 0, into.valueLengths, 0, size);
    return size;
  }

  @Override
  public void moveTo(EventBlock block, int to) {
    index = to;
    records.moveTo(unpacked, recordOf[to]);
  }

  @Override
  public boolean isTombstone() {
    return size == 0;
  }

  @Override
  public int item() {
    return numbers[index];
  }

  @Override
  public ItemSplitter.Note itemNote() {
    return notes[index];
  }

  @Override
  public long offset() {
    return records.offset();
  }

  @Override
  public long timestampMs() {
    return records.timestampMs();
  }

  @Override
  public long rowsMs(long paneStartMs) {
    return records.rowsMs(paneStartMs);
  }

  @Override
  public byte[] header(byte[] name) {
    if (offsetOfHeaders != records.offset()) {
      offsetOfHeaders = records.offset();
      headers.clear();
    }
    return headers
        .computeIfAbsent(ByteBuffer.wrap(name), any -> Optional.ofNullable(records.header(name)))
        .orElse(null);
  }

  @Override
  public byte[] buffer() {
    return buffer;
  }

  @Override
  public int keyStart() {
    return places.keyStarts[index];
  }

  @Override
  public int keyLength() {
    return places.keyLengths[index];
  }

  @Override
  public int valueStart() {
    return places.valueStarts[index];
  }

  @Override
  public int valueLength() {
    return places.valueLengths[index];
  }

  @Override
  public boolean hasEmptyValue() {
    return valueLength() == 0;
  }
}
