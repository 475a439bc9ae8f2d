package dev.weir.core.scan;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.ItemSplitter;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Validity;
import java.util.Optional;

/**
 * Says what a record counts as, for every way of reading input. One thread owns an instance.
 *
 * <ul>
 *   <li>A tombstone is no event.
 *   <li>A well-formed key is the authority for its fields, whatever the value says.
 *   <li>An event with bad fields is still valid for the queries that read none of them.
 *   <li>For the others it counts as its key alone, if {@link Validity} lets it, or for nothing.
 *   <li>A <i>short key</i> has only some of the stratum's fields, and the rest are then null.
 * </ul>
 *
 * <p>An event is first {@linkplain #decode decoded} and then {@linkplain #judge judged}. Those are
 * two steps since a caller may know the key's fields without parsing it again.
 */
public final class EventJudge {
  private final Decoder decoder;
  private final Validity validity;
  private final int[] stratumFields;
  private final boolean passesOverTombstones;
  private final boolean keyGivesStratum;

  // The event in hand.
  private final Event event;
  private final Event shortKey;
  private final Event[] viewByRule;
  private String reason;
  private int weight;
  private boolean hasShortKey;
  private Event key;

  public EventJudge(CompiledJob compiled, Decoder decoder) {
    this.decoder = decoder;
    validity = compiled.validity();
    stratumFields = compiled.job().strata().stream().mapToInt(Integer::intValue).toArray();
    passesOverTombstones = !compiled.job().has(JobTrait.STRICT_VALUES);
    keyGivesStratum = compiled.job().keyGivesStratum();
    event = new Event(compiled.job().fields().size());
    shortKey = new Event(compiled.job().fields().size());
    viewByRule = new Event[validity.loosestRule() + 1];
  }

  /** False for a record that counts for nothing, and flags nothing. */
  public boolean isEvent(EventBatch.Events at) {
    return !(at.isTombstone() && passesOverTombstones);
  }

  /**
   * Whether the record in hand holds any event, valid or not. It decodes none.
   *
   * @param splitter empty if each record is one event
   */
  public static boolean holdsEvent(EventBatch.Events at, Optional<ItemSplitter> splitter) {
    return !at.isTombstone()
        && splitter.stream()
            .allMatch(its -> its.split(at.buffer(), at.valueStart(), at.valueLength()) > 0);
  }

  /** The fields of the event in hand. It is always the same object. */
  public Event event() {
    return event;
  }

  /** Takes a record in hand, and says whether it is valid for every query. */
  public boolean decode(EventBatch.Events at) {
    String problem = decoder.decode(at.buffer(), at.valueStart(), at.valueLength(), event);
    if (problem == null) {
      takeAsValid();
      return true;
    }
    reason = problem;
    weight = ItemSplitter.eventsOf(at.itemNote());
    hasShortKey = keyGivesStratum && decoder.readShortKey(at, shortKey);
    if (!event.hasBadFields()) {
      event.clear();
      if (hasShortKey) {
        event.copy(stratumFields, shortKey); // With its stand-ins it names a stratum.
      }
    }
    if (hasShortKey) {
      validity.dropStandIns(shortKey);
    }
    return false;
  }

  /** Takes in hand an event that was {@linkplain Decoder#decodeAhead decoded ahead}, and valid. */
  public void recall(EventColumns columns, int row) {
    columns.copyTo(row, event);
    takeAsValid();
  }

  private void takeAsValid() {
    if (reason != null) { // Storing a reference costs a GC barrier.
      reason = null;
    }
  }

  /**
   * Lets the key override the value, and applies each rule.
   *
   * @param wholeKey has only what {@link Decoder#readKey} gave, or is null if that gave nothing
   */
  public void judge(Event wholeKey) {
    for (int i = 0; wholeKey != null && i < stratumFields.length; i++) {
      if (wholeKey.has(stratumFields[i])) {
        event.take(stratumFields[i], wholeKey, stratumFields[i]);
      }
    }
    if (reason != null) {
      key = wholeKey == null && hasShortKey ? shortKey : wholeKey;
      for (int rule = 0; rule < viewByRule.length; rule++) {
        viewByRule[rule] = validity.countedAs(rule, event, key);
      }
    }
  }

  /** The same for an event that was decoded ahead, and valid, and stays in its row. */
  void judge(Event wholeKey, EventColumns columns, int row) {
    for (int i = 0; wholeKey != null && i < stratumFields.length; i++) {
      columns.put(stratumFields[i], row, wholeKey);
    }
  }

  /** Why it is invalid for some query, or null if it is valid for all. */
  public String reason() {
    return reason;
  }

  /**
   * Of an event that has a reason: how many it stands for, which is more than 1 only for a record.
   */
  public int weight() {
    return weight;
  }

  /** Of an event that has a reason: the fields of its key, whole or short, or null. */
  public Event key() {
    return key;
  }

  /** What it counts as by a rule: itself, its key, or null for nothing. */
  public Event by(int rule) {
    return reason == null ? event : viewByRule[rule];
  }

  /** The same, but null too if it adds nothing to a term, whatever that term's residual. */
  public Event in(CompiledJob.Term term) {
    Event view = by(term.rule());
    return reason == null || view == null || term.ofKey().test(view) ? view : null;
  }

  public Verdict verdict(int rule) {
    Event view = by(rule);
    if (view == null) {
      return Verdict.NOTHING;
    }
    return view == event ? Verdict.ITSELF : Verdict.KEY_ALONE;
  }

  /** Whether it has no key, and is valid for no query. */
  public boolean isInNoStratum() {
    for (int rule = 0; rule < validity.loosestRule(); rule++) {
      if (by(rule) != null) {
        return false;
      }
    }
    return key == null;
  }

  /** Lets go of the event's texts, which may be huge. */
  public void release() {
    event.clear();
  }
}
