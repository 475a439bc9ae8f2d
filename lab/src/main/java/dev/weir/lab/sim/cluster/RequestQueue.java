package dev.weir.lab.sim.cluster;

import dev.weir.lab.sim.network.ConnectionDirection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The requests on one connection from a node to a broker. They are answered in order, and a
 * response takes as long as its bytes do. When one times out the connection closes, and all of them
 * fail.
 */
final class RequestQueue {

  /** What a broker answered, and what the client does once it has all of it. */
  record Response(long bytes, Runnable handler) {}

  private static final long TIMEOUT_MS = 5000;

  private record Request(double sentMs, Supplier<Response> answer, Runnable failure) {}

  private record Answered(
      Request request, Response response, ConnectionDirection.Message message) {}

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final SimulatedBroker broker;
  private final ConnectionDirection responses;
  private final Queue<Request> unanswered = new ArrayDeque<>();
  private final Queue<Answered> answered = new ArrayDeque<>();
  private double sendingUntilMs;

  RequestQueue(SimulatedCluster cluster, SimulatedNode node, SimulatedBroker broker) {
    this.cluster = cluster;
    this.node = node;
    this.broker = broker;
    responses = node.link().flowFrom(broker.link());
  }

  void send(double atMs, Supplier<Response> answer, Runnable failure) {
    unanswered.add(new Request(atMs, answer, failure));
    serve();
  }

  /** The broker answers the requests that reach it in this step, from the log as it now is. */
  void serve() {
    long nowMs = cluster.nowMs();
    boolean isAnswered = node.hears() && broker.isUp(nowMs) && nowMs >= node.inputSilentUntilMs;
    while (!unanswered.isEmpty() && isAnswered) {
      double reachedMs = unanswered.peek().sentMs() + responses.latencyMs() + node.delayMs() / 2.0;
      if (reachedMs >= nowMs + SimulatedCluster.STEP_MS) {
        return;
      }
      Request request = unanswered.remove();
      Response response = request.answer().get();
      double leavesMs = Math.max(reachedMs, (double) nowMs) + node.delayMs() / 2.0;
      if (broker.id() == 0 && Double.isFinite(node.slowConnectionBytesPerMs)) {
        double takesMs = (double) response.bytes() / node.slowConnectionBytesPerMs;
        leavesMs = sendingUntilMs = Math.max(leavesMs, sendingUntilMs) + takesMs;
      }
      answered.add(new Answered(request, response, responses.send(response.bytes(), leavesMs)));
    }
  }

  double nextArrivalMs() {
    return answered.isEmpty() || !node.hears()
        ? Double.POSITIVE_INFINITY
        : answered.peek().message().arrivalMs();
  }

  /** Calls the handlers of the requests that have ended by a time, and says if there were any. */
  boolean hear(double atMs) {
    boolean any = false;
    while (nextArrivalMs() <= atMs) {
      answered.remove().response().handler().run();
      any = true;
    }
    Request oldest = answered.isEmpty() ? unanswered.peek() : answered.peek().request();
    if (oldest == null || atMs - oldest.sentMs() < TIMEOUT_MS) {
      return any;
    }
    List<Request> failed =
        Stream.concat(answered.stream().map(Answered::request), unanswered.stream()).toList();
    answered.clear();
    unanswered.clear();
    responses.reset();
    failed.forEach(request -> request.failure().run());
    return true;
  }
}
