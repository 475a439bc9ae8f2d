package dev.weir.engine.unique;

import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What was published for one window of the queries that drop copies. Replay is held to it, and the
 * latest says where the next publisher goes on.
 *
 * @param outcomes for each such query, in the job's order
 * @param owed what was then left to be read again
 */
public record UniqueDecision(
    long windowMs, long endMs, List<Outcome> outcomes, SecondReadings owed) {
  private static final int VERSION = 1;

  /**
   * How one query's result came out.
   *
   * @param obstacle why it has no rows
   * @param isComplete whether all earlier ids were known
   * @param inDoubt the events that unsound cuts may have wrongly made copies, or not copies
   */
  public record Outcome(
      boolean late,
      Optional<UnrecountableReason> obstacle,
      boolean isComplete,
      long events,
      long duplicates,
      long inDoubt) {

    private void write(WireWriter out) {
      out.flag(late).text(obstacle.map(Enum::name).orElse(null));
      out.flag(isComplete).number(events).number(duplicates).number(inDoubt);
    }

    private static Outcome read(WireReader in) {
      return new Outcome(
          in.flag(),
          Optional.ofNullable(in.text()).map(UnrecountableReason::valueOf),
          in.flag(),
          in.number(),
          in.number(),
          in.number());
    }
  }

  byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(windowMs).number(endMs);
    return owed.write(out.list(outcomes, Outcome::write)).seal();
  }

  public static Optional<UniqueDecision> parse(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in ->
            in.number() == VERSION
                ? in.last(
                    new UniqueDecision(
                        in.number(), in.number(), in.list(Outcome::read), SecondReadings.read(in)))
                : null);
  }
}
