package dev.weir.tap;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.control.Outlook;
import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Event;
import dev.weir.core.job.Stratum;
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
    final Slots slots = new Slots();
    long windowMs = Long.MIN_VALUE;
    long firstOffset;
    long events;
    Sketch sketch;
    long drafts;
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
  private final List<Draft> finished = new ArrayList<>();

  private Outlook outlook;
  private long plans;
  private Partition[] partitions = {};
  private long slotBytes;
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
        in.sketch = new Sketch(new Draft(terms, in.number, in.lastDraftEvents * 5 / 4));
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
      in.events++;
      sheet.sizesTo(row, sizes);
      Slot known = in.slots.get(sheet.keyHash(row));
      Slot slot = known != null && known.draft == in.drafts ? known : enter(in, known, sheet, row);
      if (slot == null) {
        sketch.add(sheet, row, Sketch.NO_LABEL, sizes, true);
      } else {
        sketch.add(sheet, row, slot.label, sizes, mightBeDrawn(in, slot, firstOffset + row - from));
      }
    } while (++row < to && !sketch.isFull());
    return row;
  }

  /** Lists a key in the draft, and brings its slot up to date. Null if it can have no slot. */
  private Slot enter(Partition in, Slot known, Sheet sheet, int row) {
    Slot slot = known != null ? known : admit(in, sheet.key(row), sheet.keyHash(row));
    if (slot != null) {
      slot.draft = in.drafts;
      slot.label = in.sketch.draft.key(slot.key);
      if (slot.windowMs != in.windowMs || slot.plans != plans) {
        brief(in, slot);
      }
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
    slotBytes -= in.slots.bytes();
    in.slots.retain(slot -> slot.windowMs == in.windowMs);
    slotBytes += in.slots.bytes();
    in.windowMs = Math.floorDiv(timeMs, terms.windowMs()) * terms.windowMs();
    in.firstOffset = offset;
    in.events = 0;
  }

  /** Null unless the key is as it was sent and names a stratum, and there is room. */
  private Slot admit(Partition in, byte[] key, long hash) {
    if (slotBytes > roomBytes || key.length == 0) {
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
    Slot slot = new Slot(hash, Arrays.copyOf(copy.bytes, key.length), stratum, sizes.length);
    in.slots.add(slot);
    slotBytes += slot.bytes();
    return slot;
  }

  private boolean mightBeDrawn(Partition in, Slot slot, long offset) {
    double rank = Stage.rank(in.ranks, offset);
    return slot.foresight.mightDraw(sizes, rank, in.events, offset + 1 - in.firstOffset);
  }

  private void brief(Partition in, Slot slot) {
    if (slot.windowMs != in.windowMs) {
      slot.foresight.empty();
    }
    outlook.brief(slot.foresight, slot.stratum, in.number);
    slot.windowMs = in.windowMs;
    slot.plans = plans;
  }

  private void finish(Partition in) {
    Sketch sketch = in.sketch;
    if (sketch == null) {
      return;
    }
    in.sketch = null;
    in.drafts++;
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
