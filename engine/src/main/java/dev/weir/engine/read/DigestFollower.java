package dev.weir.engine.read;

import dev.weir.core.digest.Digest;
import dev.weir.core.digest.Routing;
import dev.weir.core.digest.Terms;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Block;
import dev.weir.engine.Context;
import dev.weir.engine.LogClock;
import dev.weir.engine.log.Batch;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Fetcher;
import dev.weir.engine.log.Offsets;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Fetches the digests of a lane's partitions, on the lane's own thread. So a lane that is behind or
 * throttled leaves digests in their topic until it has room, and never takes its own delay for a
 * tap's. No trouble with digests is allowed to stop a node: it can do without them.
 */
final class DigestFollower {

  /** After this long, a broker that has not answered is taken to have nothing. */
  private static final long PATIENCE_MS = 200;

  /** The exchange with one broker. */
  private static final class Line {
    boolean busy;
    boolean moreWaits;
    long askedMs;

    /** It has given all that was published before this. */
    long heardMs;
  }

  /** A place in one partition of the digests topic, and the log time of the last digest there. */
  private record Position(long offset, long timeMs) {}

  private final Reader reader;
  private final DigestTopic topic;
  private final Brokers brokers;
  private final Fetcher fetcher;
  private final Offsets offsets;
  private final LogClock clock;
  private final Terms terms;
  private final Counter refused;
  private final Map<Integer, Line> lines = new HashMap<>();
  private final Map<Integer, Position> positions = new HashMap<>();
  private Map<Node, List<Integer>> routesByLeader = Map.of();
  private long routedMs;

  DigestFollower(Context context, DigestTopic topic, Reader reader, Brokers brokers) {
    this.reader = reader;
    this.topic = topic;
    this.brokers = brokers;
    fetcher = Fetcher.ofOptional(brokers, topic.name());
    offsets = new Offsets(brokers, topic.name());
    clock = context.clock();
    terms = Terms.of(context.layout().job(), context.charter().seed());
    refused =
        Counter.builder("weir.digests.refused")
            .description("Digests that were corrupt, or made for another job or version")
            .register(context.meters());
  }

  /** Asks whatever is due, and says when something next will be. */
  long ask(long nowMs) {
    Optional<Routing> routing = topic.routing(nowMs);
    if (routing.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (terms.rounds().isFetchDue(routedMs, nowMs)) {
      routedMs = nowMs;
      routesByLeader = byLeader(routing.get());
    }
    long heardMs = nowMs;
    if (reader.digests().hasRoom()) { // If not, what is missing now is not merely on its way.
      for (var led : routesByLeader.entrySet()) {
        Line line = lines.computeIfAbsent(led.getKey().id(), id -> new Line());
        if (!line.busy && (line.moreWaits || terms.rounds().isFetchDue(line.askedMs, nowMs))) {
          ask(led.getKey(), line, led.getValue(), nowMs);
        }
        boolean silent = line.busy && nowMs - line.askedMs > PATIENCE_MS;
        heardMs = Math.min(heardMs, silent ? nowMs - PATIENCE_MS : line.heardMs);
      }
    }
    reader.digests().heardUntil(heardMs);
    return terms.rounds().nextFetchMs(nowMs);
  }

  private Map<Node, List<Integer>> byLeader(Routing routing) {
    Set<Integer> wanted =
        reader.partitions().stream()
            .flatMap(partition -> routing.of(partition).stream())
            .collect(Collectors.toSet());
    positions.keySet().retainAll(wanted);
    Map<Node, List<Integer>> byLeader = new HashMap<>();
    for (int route : wanted) {
      leaderOf(route)
          .ifPresent(
              led -> byLeader.computeIfAbsent(led.node(), n -> new ArrayList<>()).add(route));
    }
    return byLeader;
  }

  private Optional<Brokers.Leader> leaderOf(int route) {
    return brokers.leaderOf(new TopicPartition(topic.name(), route));
  }

  private void ask(Node broker, Line line, List<Integer> routes, long nowMs) {
    line.busy = true;
    line.moreWaits = false;
    line.askedMs = nowMs;
    List<Offsets.Question> unplaced = new ArrayList<>();
    List<Fetcher.Want> wants = new ArrayList<>();
    for (int route : routes) {
      int epoch = leaderOf(route).map(Brokers.Leader::epoch).orElse(-1);
      Position at = positions.get(route);
      if (at == null) {
        unplaced.add(new Offsets.Question(route, epoch, 0));
      } else {
        wants.add(new Fetcher.Want(route, epoch, at.offset(), Optional.empty()));
      }
    }
    if (!unplaced.isEmpty()) {
      offsets.ends(broker, unplaced, ends -> ends.forEach(this::startAt));
    }
    // The broker fills the response in order, so whichever is furthest behind goes first.
    wants.sort(Comparator.comparingLong(want -> positions.get(want.partition()).timeMs()));
    fetcher.fetch(
        broker,
        wants,
        answers -> {
          line.busy = false;
          answers.forEach((route, fetched) -> line.moreWaits |= take(route, fetched));
          line.heardMs = line.moreWaits ? line.heardMs : nowMs;
        });
  }

  private void startAt(int route, long offset) {
    positions.put(route, new Position(offset, 0));
  }

  /** Says whether the broker had more than would fit in the response. */
  private boolean take(int route, Fetcher.Fetched fetched) {
    Position at = positions.get(route);
    if (at == null || fetched.outcome() == Fetcher.Outcome.RETRY) {
      return false;
    }
    if (fetched.outcome() != Fetcher.Outcome.READ || fetched.corruptUntil() >= 0) {
      positions.remove(route);
      return false;
    }
    for (Batch batch : fetched.batches()) {
      shelve(batch);
      at = new Position(batch.nextOffset(), batch.timestampMs());
    }
    positions.put(route, at);
    return !fetched.batches().isEmpty() && at.offset() < fetched.visibleEnd();
  }

  private void shelve(Batch batch) {
    if (batch.events() == 0) {
      return;
    }
    try {
      for (Block.Events at = batch.open(); at.next(); ) {
        int start = at.valueStart();
        Digest.parse(Arrays.copyOfRange(at.buffer(), start, start + at.valueLength()), terms)
            .ifPresentOrElse(digest -> reader.shelve(digest, clock.nowMs()), refused::increment);
      }
    } catch (RuntimeException malformed) {
      refused.increment();
    }
  }
}
