package dev.weir.engine.unique;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What was published for one window of a lane's queries. Replay is held to it, and the latest says
 * where the next publisher goes on.
 *
 * @param lane empty if it is of all the queries of low priority
 * @param outcomes for each of its {@link #queriesIn queries}
 * @param positions those of all lanes, with this window
 */
public record UniqueDecision(
    long windowMs,
    long endMs,
    List<Outcome> outcomes,
    Optional<Lane> lane,
    LanePositions positions) {
  private static final int VERSION_OF_ALL = 1;
  private static final int VERSION_OF_LANE = 2;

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

  /** Takes the version that held in its window. */
  public List<Query> queriesIn(Job job) {
    return lane.map(its -> its.queriesIn(job)).orElseGet(job::deferredQueries);
  }

  byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION_OF_LANE).number(windowMs).number(endMs);
    lane.orElseThrow().write(out.list(outcomes, Outcome::write));
    return positions.write(out).seal();
  }

  public static Optional<UniqueDecision> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> read(in.number(), in));
  }

  private static UniqueDecision read(long version, WireReader in) {
    if (version != VERSION_OF_ALL && version != VERSION_OF_LANE) {
      return null;
    }
    long windowMs = in.number();
    long endMs = in.number();
    List<Outcome> outcomes = in.list(Outcome::read);
    Optional<Lane> lane =
        version == VERSION_OF_LANE ? Optional.of(Lane.read(in)) : Optional.empty();
    LanePositions positions =
        lane.isPresent()
            ? LanePositions.read(in)
            : LanePositions.allAt(new LanePositions.Position(endMs, SecondReadings.read(in)));
    return in.last(new UniqueDecision(windowMs, endMs, outcomes, lane, positions));
  }
}
