package dev.weir.core.job;

import java.util.Map;
import java.util.Set;

/**
 * Reads a job's fields from an event's bytes, at three levels of cost: the key alone, a peek, or a
 * full decode. One thread owns an instance.
 *
 * <p>No method throws on any input, and each is a pure function of the record and its pane, because
 * replay must see what the reader saw. Buffers have at least {@link #PADDING} readable bytes of
 * arbitrary content after the slice, so code may load whole words. A JSON job without expressions
 * allocates nothing to read an event whose values have their plainest spellings.
 */
public interface Decoder {

  int PADDING = 32;

  /** How the reason begins for an event whose schema is not in the registry, at least for now. */
  String NO_SCHEMA = "the registry has no schema ";

  /** What the reason says of a schema that the registry has, and that Weir cannot make sense of. */
  String UNREADABLE_SCHEMA = " cannot be read: ";

  /** How long a schema may take to reach the registry, or the replica of it that Weir asks. */
  long SCHEMA_LAG_MS = 30_000;

  /**
   * How long after a window's end a recount or a bill waits for a schema that the registry denies.
   * One junk id holds up every later composed recount for as long, so it is short, and corrections
   * mend the rest. See journal/decisions/corrections.md.
   */
  long SCHEMA_WAIT_MS = 60_000;

  /** Whether an event with this reason may be a good one, for all that Weir can tell. */
  static boolean isUnreadable(String reason) {
    return reason.startsWith(NO_SCHEMA) || reason.contains(UNREADABLE_SCHEMA);
  }

  /** The record in hand, for a decoder that needs more of it than its value. */
  interface KafkaRecord {
    /** What Kafka gives for a record that has no timestamp. */
    long NO_TIMESTAMP = -1;

    /** The record's own timestamp: its producer's, unless the broker stamped the batch. */
    default long timestampMs() {
      return NO_TIMESTAMP;
    }

    /** The time whose rows of followed tables its batch joins. */
    default long rowsMs(long paneStartMs) {
      return paneStartMs;
    }

    /** A copy of the value of its last header with a name in UTF-8, or null if there is none. */
    default byte[] header(byte[] name) {
      return null;
    }

    /** Whether its value has no bytes, and is neither null nor unreadable. */
    default boolean hasEmptyValue() {
      return false;
    }

    /** For an item of a record, what its {@link ItemSplitter} noted of it. It may be null. */
    default ItemSplitter.Note itemNote() {
      return null;
    }

    byte[] buffer();

    int keyStart();

    int keyLength();
  }

  /** Says which of the job's {@link Sources} the next batches are of. At first it is the first. */
  default void beginSource(int source) {}

  /**
   * Null if each record of the source in hand is one event. Otherwise the other methods take the
   * values that this cuts from records.
   */
  default ItemSplitter splitter() {
    return null;
  }

  /** Says which pane the next events are in. Only a job in event time needs to know. */
  default void beginBatch(long paneStartMs, KafkaRecord inHand) {}

  /**
   * From now on, adds the ids that the registry has no schema for to a set, and takes any id in it
   * to have none. The registry may learn an id at any moment, and replay must not know better.
   */
  default void holdUnknownSchemasIn(Set<Integer> ids) {}

  /**
   * From now on, adds each id that it reads an event by to a map, unless that has it. The value
   * says how much was then known of the registry, which may since have given the id out again.
   */
  default void noteSchemasIn(Map<Integer, Integer> editions) {}

  /** Whether the last question to a schema registry that it reads by went unanswered. */
  default boolean isRegistrySilent() {
    return false;
  }

  /**
   * Says which values will probably be decoded or given to {@link #peek} next, in the order in
   * which they lie in a buffer, so that it can work on several at once. It changes no answer. None
   * of the arrays may change until the next call, which may have a count of 0.
   */
  default void expect(byte[] buffer, int[] starts, int[] lengths, int count) {}

  /** False if every peek is a decode, so that a reader which is behind can only skip. */
  default boolean gainsByShedding() {
    return true;
  }

  /** The same for one of the job's sources. */
  default boolean gainsByShedding(int source) {
    return gainsByShedding();
  }

  /**
   * Sets the stratum fields from a key, which is not empty, and leaves the others alone.
   *
   * @return false if the key is not well formed, or the job reads no keys
   */
  boolean readKey(byte[] buffer, int start, int length, Event into);

  /**
   * The same for a source whose key has only some of the stratum's fields, as when another source's
   * is longer. The rest get stand-ins, so it serves only to count an invalid event.
   */
  default boolean readShortKey(KafkaRecord record, Event into) {
    return false;
  }

  /**
   * The cheapest look, for an event whose key gave its stratum. Sets each of {@link
   * Job#summedFields()} to a size between 0 and the field's cap. In a well-formed value, no good
   * field's true value is above its size; the size should be the true value wherever that is cheap
   * to find.
   */
  void peekSizes(byte[] buffer, int start, int length, Event into);

  /**
   * Does {@link #peekSizes} for one or more values, in the order in which they lie in a buffer, if
   * the job has just one size and that is cheaper.
   *
   * @param sizes gets each one's size, or -1 for one that needs a peek of its own
   * @return false if it did nothing
   */
  default boolean peekSoleSizes(
      byte[] buffer, int[] starts, int[] lengths, int count, long[] sizes) {
    return false;
  }

  /**
   * The cheapest look for an event without a key. If it returns true, the stratum fields are legal
   * values and, where a decode finds them good, the true ones; sizes are as for {@link #peekSizes}.
   *
   * @return false if only a decode can tell
   */
  boolean peek(byte[] buffer, int start, int length, Event into);

  /** Whether {@link #decodeAhead} may succeed at present. */
  default boolean canDecodeAhead() {
    return false;
  }

  /**
   * Decodes some events that are not yet in hand, as far as that costs no more than a {@link #peek}
   * would, into rows that follow each other. A row is valid only if its event is, and a peek would
   * find the same stratum and sizes. The columns must have begun with the same buffer.
   */
  default void decodeAhead(
      byte[] buffer, int[] starts, int[] lengths, int count, EventColumns into, int firstRow) {
    for (int i = 0; i < count; i++) {
      into.setValid(firstRow + i, false);
    }
  }

  /**
   * Validates the whole event and sets every field.
   *
   * @return null if the event is valid for every query; otherwise why not. The fields are then
   *     unspecified, unless it {@linkplain Event#hasBadFields marks} the bad ones.
   */
  String decode(byte[] buffer, int start, int length, Event into);

  /**
   * The start of the value that made the last decode fail, or null if no one value did. Ask before
   * the buffer changes. It is separate from the reason, and made only on request, because few
   * invalid events get a dead letter.
   */
  default String illegalValue() {
    return null;
  }
}
