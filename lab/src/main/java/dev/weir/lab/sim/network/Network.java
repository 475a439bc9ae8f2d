package dev.weir.lab.sim.network;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Moves bytes between links, a step at a time.
 *
 * <p>At the start of a step, each link's capacity is shared equally among the flows that are
 * waiting for it. What is left is offered to the flows that send during the step, so that an idle
 * network allows many round trips in one. They may take more than there is, since they do not see
 * each other, and the link then has that much less in the next step. So machines can work on
 * separate threads, and a run still follows from its seed.
 */
public final class Network {

  /** A flow that cannot use all of its share leaves the rest to the next round. */
  private static final int ROUNDS_OF_SHARING = 3;

  private final LinkSpec hardware;
  private final long stepMs;
  private final SplittableRandom random;
  private final List<Link> links = new ArrayList<>();
  private long nowMs;

  public Network(LinkSpec hardware, long startMs, long stepMs, long seed) {
    this.hardware = hardware;
    this.stepMs = stepMs;
    random = new SplittableRandom(~seed);
    nowMs = startMs;
  }

  public Link addBroker() {
    return add(hardware.bytesPerSecond());
  }

  public Link addNode() {
    return add(hardware.writeBytesPerSecond());
  }

  private Link add(double outBytesPerSecond) {
    Link link = new Link(this, hardware, outBytesPerSecond, random.split());
    links.add(link);
    return link;
  }

  /** What it had not yet sent is lost. */
  public void remove(Link link) {
    links.remove(link);
  }

  /** Call before any machine works in the step that begins at this time. */
  public void beginStep(long atMs) {
    nowMs = atMs;
    List<ConnectionDirection> flows = new ArrayList<>();
    for (Link link : links) {
      flows.addAll(link.active);
      link.active.removeIf(ConnectionDirection::retire);
    }
    flows.forEach(ConnectionDirection::settle);
    links.forEach(link -> link.beginStep(nowMs, stepMs));
    flows.forEach(ConnectionDirection::countUser);
    flows.removeIf(flow -> !flow.isWaiting());
    for (int round = 0; round < ROUNDS_OF_SHARING && !flows.isEmpty(); round++) {
      flows.forEach(ConnectionDirection::countWaiting);
      for (Link link : links) {
        link.in.shareAmongWaiting();
        link.out.shareAmongWaiting();
      }
      for (ConnectionDirection flow : flows) {
        flow.advance();
        flow.settle();
      }
      flows.removeIf(flow -> !flow.isWaiting());
    }
    for (Link link : links) {
      link.in.shareAmongUsers();
      link.out.shareAmongUsers();
    }
  }

  long nowMs() {
    return nowMs;
  }

  long stepEndMs() {
    return nowMs + stepMs;
  }
}
