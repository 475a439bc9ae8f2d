package dev.weir.tap;

import dev.weir.core.control.Outlook;
import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.Foresight;
import dev.weir.core.sample.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns acknowledged events into drafts of digests. This is all of the tap's logic; it has no I/O,
 * no clock and no thread. One thread at a time may use an instance.
 *
 * <p>Whatever does not fit is simply left out, and the reader reads those offsets from the log.
 */
public final class Digester {

  /** Keeps a digest well under the size that a broker takes by default. */
  private static final int MOST_DRAFT_BYTES = 512 << 10;

  /**
   * A digest that is more than this share of its events' bytes is not sent. It would save the
   * reader little, and this is what bounds a tap's output, whatever the traffic or the plan.
   */
  private static final double MOST_SHARE = 1 / 3.0;

  /** About what a key takes in one partition's table, besides its own bytes. */
  private static final int SLOT_BYTES = 400;

  /** What is known of one key in one partition. */
  private static final class Slot {
    final byte[] key;
    final Stratum stratum;
    final Foresight foresight;
    long windowMs = -1;
    long plans = -1;
    long draft = -1;
    int label;

    Slot(byte[] key, Stratum stratum, int channels) {
      this.key = key;
      this.stratum = stratum;
      foresight = new Foresight(channels);
    }
  }

  private static final class Partition {
    final int number;
    final long ranks;
    final Map<Key, Slot> slots = new HashMap<>();
    long windowMs = Long.MIN_VALUE;
    long firstOffset;
    long events;
    Draft draft;
    long drafts;
    long coveredBytes;

    Partition(int number, long seed) {
      this.number = number;
      ranks = Stage.DECODE.stream(seed, number);
    }
  }

  private final Terms terms;
  private final Peek peek;
  private final long roomBytes;
  private final Key probe = new Key();
  private final Map<Integer, Partition> partitions = new HashMap<>();
  private final List<Draft> finished = new ArrayList<>();

  private Outlook outlook;
  private long plans;
  private Partition last;
  private long slotBytes;
  private long draftBytes;

  /**
   * Starts with no plan.
   *
   * @param roomBytes for its tables, and as much again for drafts that have not been taken
   */
  public Digester(Terms terms, long roomBytes) {
    this.terms = terms;
    this.roomBytes = roomBytes;
    peek = new Peek(terms);
    outlook = new Outlook(terms);
  }

  public void follow(int shard, Plan plan) {
    outlook = outlook.with(shard, plan);
    plans++;
  }

  /** Takes an event that the log has saved. Those of a partition come in log order. */
  public void add(int partition, long offset, long timeMs, Copy copy) {
    Partition in = last != null && last.number == partition ? last : partition(partition);
    if (timeMs >= in.windowMs + terms.windowMs()) {
      beginWindow(in, offset, timeMs);
    }
    in.events++;
    Slot slot = slot(in, copy);
    boolean whole = slot == null || mightBeDrawn(in, slot, offset, copy);
    if (copy.length() > MOST_DRAFT_BYTES / 2 || draftBytes > roomBytes) {
      return;
    }
    if (in.draft == null) {
      in.draft = new Draft(terms, partition);
    }
    int before = in.draft.bytes();
    if (whole) {
      in.draft.addWhole(offset, timeMs, copy.bytes(), copy.keyLength(), copy.valueLength());
    } else {
      in.draft.addOutline(offset, timeMs, label(in, slot), copy.sizes);
    }
    in.coveredBytes += copy.length();
    draftBytes += in.draft.bytes() - before;
    if (in.draft.bytes() > MOST_DRAFT_BYTES) {
      finish(in);
    }
  }

  private Partition partition(int number) {
    last = partitions.computeIfAbsent(number, n -> new Partition(n, terms.seed()));
    return last;
  }

  private void beginWindow(Partition in, long offset, long timeMs) {
    finish(in);
    slotBytes -= bytesOfSlots(in);
    in.slots.values().removeIf(slot -> slot.windowMs != in.windowMs);
    slotBytes += bytesOfSlots(in);
    in.windowMs = Math.floorDiv(timeMs, terms.windowMs()) * terms.windowMs();
    in.firstOffset = offset;
    in.events = 0;
  }

  private static long bytesOfSlots(Partition in) {
    return in.slots.values().stream().mapToLong(slot -> bytesOf(slot.key)).sum();
  }

  private static long bytesOf(byte[] key) {
    return SLOT_BYTES + 2L * key.length;
  }

  /** Null if the key is not well formed, or there is no room for it. */
  private Slot slot(Partition in, Copy copy) {
    Slot slot = in.slots.get(probe.at(copy.bytes(), copy.keyLength()));
    if (slot != null || slotBytes > roomBytes) {
      return slot;
    }
    Stratum stratum = peek.stratumOf(copy).orElse(null);
    if (stratum == null) {
      return null;
    }
    byte[] key = Arrays.copyOf(copy.bytes(), copy.keyLength());
    slot = new Slot(key, stratum, 1 + terms.summed().size());
    in.slots.put(new Key().at(key, key.length), slot);
    slotBytes += bytesOf(key);
    return slot;
  }

  private boolean mightBeDrawn(Partition in, Slot slot, long offset, Copy copy) {
    if (slot.windowMs != in.windowMs || slot.plans != plans) {
      brief(in, slot);
    }
    if (copy.sizes == null) {
      peek.findSizes(copy);
    }
    double rank = Stage.rank(in.ranks, offset);
    return slot.foresight.mightDraw(copy.sizes, rank, in.events, offset + 1 - in.firstOffset);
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
      slot.label = in.draft.label(slot.key);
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
      in.draft = null;
      in.drafts++;
      in.coveredBytes = 0;
    }
  }

  /** Ends every draft, and gives those that are worth sending. The caller seals them. */
  public List<Draft> take() {
    partitions.values().forEach(this::finish);
    List<Draft> taken = List.copyOf(finished);
    finished.clear();
    draftBytes = 0;
    return taken;
  }
}
