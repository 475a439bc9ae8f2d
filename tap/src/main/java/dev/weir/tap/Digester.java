package dev.weir.tap;

import dev.weir.core.control.Outlook;
import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Decoder;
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

  /**
   * A digest that is more than this share of its events' bytes is not sent. It would save the
   * reader little, and this is what bounds a tap's output, whatever the traffic or the plan.
   */
  private static final double MOST_SHARE = 1 / 3.0;

  private static final class Partition {
    final int number;
    final long ranks;
    final Slots slots = new Slots();
    long windowMs = Long.MIN_VALUE;
    long firstOffset;
    long events;
    Draft draft;
    long drafts;
    long coveredBytes;
    int lastDraftBytes;

    Partition(int number, long seed) {
      this.number = number;
      ranks = Stage.DECODE.stream(seed, number);
    }
  }

  private final Terms terms;
  private final long roomBytes;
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
  Digester(Terms terms, long roomBytes) {
    this.terms = terms;
    this.roomBytes = roomBytes;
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
    for (int row = from; row < to && timeMs >= in.windowMs && draftBytes <= roomBytes; row++) {
      add(in, first.offset() + row - from, timeMs, sheet, row);
    }
  }

  private void add(Partition in, long offset, long timeMs, Sheet sheet, int row) {
    in.events++;
    sheet.sizesTo(row, sizes);
    Slot known = in.slots.get(sheet.keyHash(row));
    Slot slot = known != null ? known : admit(in, sheet, row);
    if (in.draft == null) {
      in.draft = new Draft(terms, in.number, in.lastDraftBytes);
    }
    int before = in.draft.bytes();
    int label =
        slot == null || mightBeDrawn(in, slot, offset)
            ? in.draft.whole(
                sheet.page(row).bytes,
                sheet.start(row),
                sheet.keyLength(row),
                sheet.valueLength(row))
            : label(in, slot);
    in.draft.add(offset, timeMs, label, sizes);
    in.coveredBytes += sheet.keyLength(row) + sheet.valueLength(row);
    draftBytes += in.draft.bytes() - before;
    if (in.draft.isFull()) {
      finish(in);
    }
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

  /** Null unless the key is well formed and short enough to name a stratum, and there is room. */
  private Slot admit(Partition in, Sheet sheet, int row) {
    int keyLength = sheet.keyLength(row);
    if (keyLength == 0 || slotBytes > roomBytes) {
      return null;
    }
    byte[] key =
        Arrays.copyOfRange(sheet.page(row).bytes, sheet.start(row), sheet.start(row) + keyLength);
    Event fields = new Event(terms.fields().size());
    if (!decoder.readKey(Arrays.copyOf(key, keyLength + Decoder.PADDING), 0, keyLength, fields)) {
      return null;
    }
    int length = Stratum.spell(stratumFields, fields, name);
    if (length < 0) {
      return null;
    }
    Stratum stratum = new Stratum(Arrays.copyOf(name, length));
    Slot slot = new Slot(sheet.keyHash(row), key, stratum, sizes.length);
    in.slots.add(slot);
    slotBytes += slot.bytes();
    return slot;
  }

  private boolean mightBeDrawn(Partition in, Slot slot, long offset) {
    if (slot.windowMs != in.windowMs || slot.plans != plans) {
      brief(in, slot);
    }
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

  private static int label(Partition in, Slot slot) {
    if (slot.draft != in.drafts) {
      slot.draft = in.drafts;
      slot.label = in.draft.key(slot.key);
    }
    return slot.label;
  }

  private void finish(Partition in) {
    if (in.draft != null) {
      if (in.draft.bytes() <= MOST_SHARE * (double) in.coveredBytes) {
        finished.add(in.draft);
      } else {
        draftBytes -= in.draft.bytes();
      }
      in.lastDraftBytes = in.draft.bytes();
      in.draft = null;
      in.drafts++;
      in.coveredBytes = 0;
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
