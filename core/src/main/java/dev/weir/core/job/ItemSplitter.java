package dev.weir.core.job;

/**
 * Cuts a record into the events that {@link Each} names. An item becomes a value of its own, which
 * the source's {@link Decoder} reads as it would a record's. One thread owns an instance.
 */
public interface ItemSplitter {
  /**
   * Each item is decoded with what it reads of its record. This limits those bytes over all the
   * items, since the time for one record would otherwise grow with the square of its size.
   */
  long MOST_REPEATED_BYTES = 512 << 20;

  /**
   * Takes a record in hand, and says how many events it holds. One that is malformed, or has too
   * many items, is a single one, which is {@link Refused}. The buffer must not change while its
   * items are asked for.
   */
  int split(byte[] buffer, int start, int length);

  /** The length of an item's value. */
  int lengthOf(int item);

  void write(int item, byte[] into, int at);

  /** What {@link Decoder.KafkaRecord#itemNote} must give while that value is decoded. */
  Note noteOf(int item);

  /** What a splitter has found out that an item's bytes do not say. */
  sealed interface Note {}

  /**
   * The whole record is invalid.
   *
   * @param events how many it holds. If they cannot be counted it is at least {@code max_items},
   *     since the record may have been cut short. It weighs as that many against the job's
   *     tolerance
   */
  record Refused(String reason, int events) implements Note {
    public Refused {
      events = Math.max(1, events);
    }

    /** For a record whose items would repeat more than {@link #MOST_REPEATED_BYTES}. */
    public static Refused ofRepeats(int items) {
      return new Refused(
          "its items share over 512 MiB of its fields, key and headers in all", items);
    }
  }

  /** How many events the one with this note stands for. */
  static int eventsOf(Note note) {
    return note instanceof Refused refused ? refused.events : 1;
  }

  /** By member, the values of an item of a binary format. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Found(Object[] values) implements Note {}
}
