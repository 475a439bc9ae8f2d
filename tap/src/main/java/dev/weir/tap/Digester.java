package dev.weir.tap;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.control.Outlook;
import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Event;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.Foresight.Progress;
import dev.weir.core.sample.Stage;
import dev.weir.query.JsonDecoder;
import dev.weir.tap.Slots.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Turns acknowledged events into drafts of digests. This is all of the tap's logic; it has no I/O,
 * no clock and no thread. One thread at a time may use an instance.
 *
 * <p>Whatever does not fit is simply left out, and the reader reads those offsets from the log.
 */
final class Digester {

  private static final class Partition {
    final int number;
    final long ranks;
    final Progress progress = new Progress();
    long windowMs = Long.MIN_VALUE;
    long firstOffset;
    Sketch sketch;
    int lastDraftEvents;

    Partition(int number, long seed) {
      this.number = number;
      ranks = Stage.DECODE.stream(seed, number);
    }
  }

  private final Terms terms;
  private final long roomBytes;
  private final Holdings holdings;
  private final Hasher64 hasher;
  private final Event fields;
  private final JsonDecoder decoder;
  private final int[] stratumFields;
  private final byte[] name = new byte[Stratum.MAX_BYTES];
  private final double[] sizes;
  private final Slots slots = new Slots();
  private final List<Draft> finished = new ArrayList<>();

  private Outlook outlook;
  private long plans;
  private Partition[] partitions = {};
  private long latestWindowMs = Long.MIN_VALUE;
  private long eventsInLatestWindow;
  private long sketches;
  private long draftBytes;

  /**
   * Starts with no plan.
   *
   * @param roomBytes for its tables, and as much again for drafts that have not been taken
   */
  Digester(Terms terms, Holdings holdings, long roomBytes) {
    this.terms = terms;
    this.roomBytes = roomBytes;
    this.holdings = holdings;
    hasher = Hashing.komihash5_0(terms.seed());
    fields = new Event(terms.fields().size());
    decoder = new JsonDecoder(terms);
    stratumFields = terms.strata().stream().mapToInt(Integer::intValue).toArray();
    sizes = new double[1 + terms.summed().size()];
    sizes[0] = 1;
    outlook = new Outlook(terms);
  }

  void follow(int shard, Plan plan) {
    outlook = outlook.with(shard, plan);
    plans++;
  }

  /**
   * Takes rows [from, to), which the log has saved at consecutive offsets. Those of a partition
   * come in about the log's order.
   */
  void add(Sheet sheet, int from, int to, RecordMetadata first) {
    Partition in = partition(first.partition());
    long timeMs = first.timestamp();
    if (timeMs >= in.windowMs + terms.windowMs()) {
      beginWindow(in, first.offset(), timeMs);
    }
    for (int row = from; row < to && timeMs >= in.windowMs && draftBytes <= roomBytes; ) {
      if (in.sketch == null) {
        in.sketch = new Sketch(sketches++, new Draft(terms, in.number, in.lastDraftEvents * 5 / 4));
        in.progress.plannedEvents = outlook.eventsIn(in.number);
      }
      long offset = first.offset() + row - from;
      draftBytes -= in.sketch.bytes();
      in.sketch.draft.moveTo(offset, timeMs);
      row = sketch(in, sheet, row, to, offset);
      draftBytes += in.sketch.bytes();
      if (in.sketch.isFull()) {
        finish(in);
      }
    }
  }

  /** Stops early if the sketch becomes full, and gives the next row. */
  private int sketch(Partition in, Sheet sheet, int from, int to, long firstOffset) {
    Sketch sketch = in.sketch;
    int row = from;
    do {
      long offset = firstOffset + row - from;
      in.progress.events = offset + 1 - in.firstOffset;
      in.progress.ownEvents++;
      in.progress.ownEventsAnywhere = ++eventsInLatestWindow;
      sheet.sizesTo(row, sizes);
      Slot slot = slot(in, sheet, row);
      if (slot == null) {
        sketch.add(sheet, row, Sketch.NO_LABEL, sizes, true);
      } else {
        boolean drawn = slot.foresight.mightDraw(sizes, Stage.rank(in.ranks, offset), in.progress);
        sketch.add(sheet, row, slot.label, sizes, drawn);
      }
    } while (++row < to && !sketch.isFull());
    return row;
  }

  /** A row's slot, brought up to date and with its label in this partition. Null if it has none. */
  private Slot slot(Partition in, Sheet sheet, int row) {
    Slot known = slots.get(sheet.keyHash(row));
    Slot slot = known != null ? known : admit(in, sheet.key(row), sheet.keyHash(row));
    if (slot == null || slot.sketch == in.sketch.number) {
      return slot;
    }
    slot.sketch = in.sketch.number;
    slot.label = in.sketch.labelOf(slot);
    if (slot.firstPartition != in.number) {
      slot.foresight.spread();
    }
    if (slot.windowMs < in.windowMs) {
      slot.windowMs = in.windowMs;
      slot.foresight.empty();
      slot.plans = -1;
    }
    if (slot.plans != plans) {
      slot.plans = plans;
      outlook.brief(slot.foresight, slot.stratum);
    }
    return slot;
  }

  private Partition partition(int number) {
    if (number >= partitions.length) {
      partitions = Arrays.copyOf(partitions, number + 1);
    }
    if (partitions[number] == null) {
      partitions[number] = new Partition(number, terms.seed());
    }
    return partitions[number];
  }

  private void beginWindow(Partition in, long offset, long timeMs) {
    finish(in);
    in.windowMs = Math.floorDiv(timeMs, terms.windowMs()) * terms.windowMs();
    in.firstOffset = offset;
    in.progress.ownEvents = 0;
    if (in.windowMs > latestWindowMs) {
      slots.retain(slot -> slot.windowMs == latestWindowMs);
      latestWindowMs = in.windowMs;
      eventsInLatestWindow = 0;
    }
  }

  /** Null unless the key is as it was sent and names a stratum, and there is room. */
  private Slot admit(Partition in, byte[] key, long hash) {
    if (slots.bytes() > roomBytes || key.length == 0) {
      return null;
    }
    Copy copy = new Copy().of(key, null);
    if (copy.keyHash(hasher) != hash) {
      holdings.noteReuse();
      return null;
    }
    if (!decoder.readKey(copy.bytes, 0, key.length, fields)) {
      return null;
    }
    int length = Stratum.spell(stratumFields, fields, name);
    if (length < 0) {
      return null;
    }
    Stratum stratum = new Stratum(Arrays.copyOf(name, length));
    Slot slot =
        new Slot(hash, Arrays.copyOf(copy.bytes, key.length), stratum, sizes.length, in.number);
    slots.add(slot);
    return slot;
  }

  private void finish(Partition in) {
    Sketch sketch = in.sketch;
    if (sketch == null) {
      return;
    }
    in.sketch = null;
    in.lastDraftEvents = sketch.draft.events();
    draftBytes -= sketch.bytes();
    if (!sketch.isWorthSending()) {
      return;
    }
    if (sketch.complete(decoder, fields)) {
      finished.add(sketch.draft);
      draftBytes += sketch.draft.bytes();
    } else {
      holdings.noteReuse();
    }
  }

  /** Ends every draft, and gives those that are worth sending. The caller seals them. */
  List<Draft> take() {
    Arrays.stream(partitions).filter(Objects::nonNull).forEach(this::finish);
    List<Draft> taken = List.copyOf(finished);
    finished.clear();
    draftBytes = 0;
    return taken;
  }
}
