package dev.weir.core.loss;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A time, both ends included, in which the input may have lost events without a trace. Its windows
 * are flagged, and are neither recounted nor billed until an operator accepts the log as it is.
 */
public record InputDoubt(long fromMs, long toMs) {

  public static final String CAUSE =
      "Kafka restarted, was restored or changed leaders, and no node could see that it kept every"
          + " event, or the record of what nodes saw is lost, or the job was moving here";

  public static final String CAUSE_OF_MOVE =
      "the job was moving here, so events may have gone to the cluster that it left";

  /** A doubt as it is recorded. Once accepted, it stays so. */
  public record Entry(InputDoubt doubt, boolean isAccepted) {

    /** It shares a partition with {@link InputLoss} and notices of stragglers. */
    private static final int VERSION = 200;

    public byte[] toBytes() {
      WireWriter out = new WireWriter().number(VERSION);
      return out.number(doubt.fromMs).number(doubt.toMs).flag(isAccepted).seal();
    }

    public static Optional<Entry> parse(byte[] bytes) {
      return WireReader.parse(
          bytes,
          in ->
              in.number() == VERSION
                  ? new Entry(new InputDoubt(in.number(), in.number()), in.flag())
                  : null);
    }
  }

  /**
   * That a part of a recorded doubt is accepted. It says nothing of the rest, so such records add
   * up in any order.
   */
  public record AcceptedPart(InputDoubt doubt, InputDoubt part) {

    /** It shares a partition with {@link Entry}. */
    private static final int VERSION = 202;

    public byte[] toBytes() {
      WireWriter out = new WireWriter().number(VERSION).number(doubt.fromMs).number(doubt.toMs);
      return out.number(part.fromMs).number(part.toMs).seal();
    }

    public static Optional<AcceptedPart> parse(byte[] bytes) {
      return WireReader.parse(
          bytes,
          in ->
              in.number() == VERSION
                  ? new AcceptedPart(
                      new InputDoubt(in.number(), in.number()),
                      new InputDoubt(in.number(), in.number()))
                  : null);
    }
  }

  /** What is left of it on either side of another. */
  public Stream<InputDoubt> without(InputDoubt other) {
    return Stream.concat(
        within(0, other.fromMs).stream(), within(other.toMs + 1, Long.MAX_VALUE).stream());
  }

  /** Whether any of it lies in [startMs, endMs). */
  public boolean touches(long startMs, long endMs) {
    return startMs <= toMs && endMs > fromMs;
  }

  /** Its part in [startMs, endMs), if it has one. */
  public Optional<InputDoubt> within(long startMs, long endMs) {
    return Optional.of(new InputDoubt(Math.max(fromMs, startMs), Math.min(toMs, endMs - 1)))
        .filter(part -> part.fromMs <= part.toMs);
  }

  /** The same times in order, with those that overlap made into one. */
  public static List<InputDoubt> joined(Collection<InputDoubt> doubts) {
    Deque<InputDoubt> joined = new ArrayDeque<>();
    for (InputDoubt next :
        doubts.stream().sorted(Comparator.comparingLong(InputDoubt::fromMs)).toList()) {
      boolean overlaps = !joined.isEmpty() && next.fromMs <= joined.getLast().toMs;
      joined.add(overlaps ? joined.removeLast().through(next) : next);
    }
    return List.copyOf(joined);
  }

  /** One that holds both, and all between them. */
  public InputDoubt through(InputDoubt other) {
    return new InputDoubt(Math.min(fromMs, other.fromMs), Math.max(toMs, other.toMs));
  }

  /** The same as {@link #CAUSE}, unless it begins when the job came to this cluster. */
  public String cause(long movedMs) {
    return movedMs > 0 && fromMs == movedMs ? CAUSE_OF_MOVE : CAUSE;
  }

  /** Tells an operator how to end it. The command comes last, so that it can be copied. */
  public String advice(String bootstrap, String namespace) {
    return ("If nothing was lost, or to count what is left, run this, with your --kafka-config if"
            + " any: weir accept --bootstrap %s --namespace %s --from %s --to %s")
        .formatted(bootstrap, namespace, Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs));
  }

  @Override
  public String toString() {
    return "from %s to %s".formatted(Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs));
  }
}
