package dev.weir.engine.unique;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How far each {@link Lane} has come. Every commit saves all of it. Immutable.
 *
 * @param commits counts the commits that have moved a lane
 * @param ofOthers where a lane begins that has not moved yet
 */
record LanePositions(long commits, Map<Lane, Position> byLane, Position ofOthers) {
  static final LanePositions START = allAt(new Position(0, SecondReadings.NONE));

  /**
   * One lane's.
   *
   * @param nextMs all its windows before this time have results
   */
  record Position(long nextMs, SecondReadings owed) {
    private void write(WireWriter out) {
      owed.write(out.number(nextMs));
    }

    private static Position read(WireReader in) {
      return new Position(in.number(), SecondReadings.read(in));
    }
  }

  static LanePositions allAt(Position position) {
    return new LanePositions(0, Map.of(), position);
  }

  Position of(Lane lane) {
    return byLane.getOrDefault(lane, ofOthers);
  }

  LanePositions with(Lane lane, Position next) {
    Map<Lane, Position> moved = new LinkedHashMap<>(byLane);
    moved.put(lane, next);
    return new LanePositions(commits + 1, Collections.unmodifiableMap(moved), ofOthers);
  }

  boolean isLaterThan(LanePositions other) {
    return commits == other.commits
        ? ofOthers.nextMs > other.ofOthers.nextMs
        : commits > other.commits;
  }

  WireWriter write(WireWriter out) {
    ofOthers.write(out.number(commits));
    return out.list(
        List.copyOf(byLane.entrySet()),
        (each, to) -> {
          each.getKey().write(to);
          each.getValue().write(to);
        });
  }

  static LanePositions read(WireReader in) {
    long commits = in.number();
    Position ofOthers = Position.read(in);
    Map<Lane, Position> byLane = new LinkedHashMap<>();
    in.list(from -> Map.entry(Lane.read(from), Position.read(from)))
        .forEach(each -> byLane.put(each.getKey(), each.getValue()));
    return new LanePositions(commits, Collections.unmodifiableMap(byLane), ofOthers);
  }
}
