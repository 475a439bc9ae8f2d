package dev.weir.engine.read;

import dev.weir.core.digest.Digest;
import dev.weir.core.digest.Routing;
import dev.weir.core.digest.Terms;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.read.Digests;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  private static final long UNPLACED = -1;

  /** The exchange with one broker. */
  private static final class Line {
    boolean busy;
    long askedMs;

    /** When the request that it last answered was made. */
    long heardMs;
  }

  /** One partition of the digests topic, and how far it has been read. */
  private static final class Route {
    final int number;
    final List<Integer> served = new ArrayList<>();
    long offset = UNPLACED;
    long readToMs;
    boolean moreWaits;

    Route(int number) {
      this.number = number;
    }
  }

  private final Reader reader;
  private final Digests digests;
  private final DigestTopic topic;
  private final Brokers brokers;
  private final Fetcher fetcher;
  private final Offsets offsets;
  private final LogClock clock;
  private final Terms terms;
  private final Counter refused;
  private final Map<Integer, Line> lines = new HashMap<>();
  private final Map<Integer, Route> routes = new HashMap<>();
  private final Map<Node, List<Route>> routesByLeader = new HashMap<>();
  private long routedMs;

  DigestFollower(Context context, DigestTopic topic, Reader reader, Brokers brokers) {
    this.reader = reader;
    this.topic = topic;
    digests = reader.digests();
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
      route(routing.get());
    }
    routesByLeader.forEach((broker, led) -> ask(broker, lineTo(broker), led, nowMs));
    return terms.rounds().nextFetchMs(nowMs);
  }

  /** Tells the reader which digests it need no longer wait for. */
  void tell(long nowMs) {
    long heardMs = nowMs;
    Set<Integer> behind = new HashSet<>();
    for (var led : routesByLeader.entrySet()) {
      Line line = lineTo(led.getKey());
      if (line.busy && nowMs - line.askedMs > PATIENCE_MS) {
        heardMs = Math.min(heardMs, nowMs - PATIENCE_MS);
      } else {
        heardMs = Math.min(heardMs, line.heardMs);
        led.getValue().stream().filter(r -> r.moreWaits).forEach(r -> behind.addAll(r.served));
      }
    }
    digests.heard(heardMs, behind);
  }

  private Line lineTo(Node broker) {
    return lines.computeIfAbsent(broker.id(), id -> new Line());
  }

  private void route(Routing routing) {
    routes.values().forEach(route -> route.served.clear());
    for (int partition : reader.partitions()) {
      routing
          .of(partition)
          .forEach(n -> routes.computeIfAbsent(n, Route::new).served.add(partition));
    }
    routes.values().removeIf(route -> route.served.isEmpty());
    routesByLeader.clear();
    for (Route route : routes.values()) {
      leaderOf(route)
          .ifPresent(
              led -> routesByLeader.computeIfAbsent(led.node(), n -> new ArrayList<>()).add(route));
    }
  }

  private Optional<Brokers.Leader> leaderOf(Route route) {
    return brokers.leaderOf(new TopicPartition(topic.name(), route.number));
  }

  /** Fetches once a round, and at once where more is waiting and there is room for it. */
  private void ask(Node broker, Line line, List<Route> led, long nowMs) {
    if (line.busy) {
      return;
    }
    boolean newRound = terms.rounds().isFetchDue(line.askedMs, nowMs);
    List<Question> unplaced = new ArrayList<>();
    List<Want> wants = new ArrayList<>();
    // The broker fills the response in order, so whichever is furthest behind goes first.
    led.sort(Comparator.comparingLong(route -> route.readToMs));
    for (Route route : led) {
      if (newRound || route.moreWaits) {
        int epoch = leaderOf(route).map(Brokers.Leader::epoch).orElse(-1);
        if (route.offset == UNPLACED) {
          unplaced.add(new Question(route.number, epoch, 0));
        } else if (route.served.stream().anyMatch(digests::hasRoom)) {
          wants.add(new Want(route.number, epoch, route.offset, Optional.empty()));
        } else {
          route.moreWaits = true;
        }
      }
    }
    if (!unplaced.isEmpty()) {
      offsets.ends(broker, unplaced, ends -> ends.forEach(this::place));
    }
    if (newRound || !wants.isEmpty()) {
      fetch(broker, line, wants, nowMs);
    }
  }

  private void place(int number, long offset) {
    Optional.ofNullable(routes.get(number)).ifPresent(route -> route.offset = offset);
  }

  private void fetch(Node broker, Line line, List<Want> wants, long nowMs) {
    List<Route> asked = wants.stream().map(want -> routes.get(want.partition())).toList();
    line.busy = true;
    line.askedMs = nowMs;
    fetcher.fetch(
        broker,
        wants,
        answers -> {
          line.busy = false;
          line.heardMs = nowMs;
          boolean progressed = answers.values().stream().anyMatch(one -> !one.batches().isEmpty());
          for (Route route : asked) {
            Fetched<Batch> fetched = answers.get(route.number);
            route.moreWaits = fetched != null && take(route, fetched) && progressed;
          }
        });
  }

  /** Says whether the broker had more than would fit in the response. */
  private boolean take(Route route, Fetched<Batch> fetched) {
    if (fetched.outcome() == Outcome.RETRY) {
      return false;
    }
    if (fetched.outcome() != Outcome.READ || fetched.endsInCorruption()) {
      route.offset = UNPLACED;
      return false;
    }
    for (Batch batch : fetched.batches()) {
      shelve(batch);
      route.offset = batch.nextOffset();
      route.readToMs = batch.timestampMs();
    }
    return route.offset < fetched.visibleEnd();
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
