package dev.weir.core.recount;

import dev.weir.core.arrival.edge.CutDoubt;

/**
 * Some events that a bill may lack.
 *
 * @param events how many at most, or {@link #UNKNOWN}
 * @param explanation whole sentences for the user: how many, why, and what to do
 * @param doubt that of the cut, if the cause is an uncertain one
 * @param remedy how to lift a refusal, or empty. An answer that is printed has no use for it.
 */
public record Shortfall(
    ShortfallCause cause, long events, String explanation, CutDoubt doubt, String remedy) {

  /** No tolerance covers it. */
  public static final long UNKNOWN = -1;

  /** A number of unread events that results do not limit. It leaves room to add others. */
  public static final long UNCOUNTED = 1L << 50;

  public Shortfall(ShortfallCause cause, long events, String explanation) {
    this(cause, events, explanation, CutDoubt.NONE);
  }

  public Shortfall(ShortfallCause cause, long events, String explanation, CutDoubt doubt) {
    this(cause, events, explanation, doubt, "");
  }

  /** Of later input that nobody can read, and that may have held so many late events. */
  public static Shortfall ofUnseenInput(long events, String why) {
    boolean hasLimit = events != UNKNOWN && events < UNCOUNTED;
    return new Shortfall(
        ShortfallCause.LATE_INPUT,
        events,
        "%s events may be left out, since %s."
            .formatted(hasLimit ? "Up to " + events : "Any number of", why),
        CutDoubt.NONE,
        "To take it that none of that was late, run 'weir accept --late-input'.");
  }

  public Shortfall withRemedy(String other) {
    return new Shortfall(cause, events, explanation, doubt, other);
  }

  /** What a refusal says of it. */
  String inRefusal() {
    return (explanation + " " + remedy).strip();
  }
}
