package dev.weir.lab.sim.network;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One machine's attachment to the {@link Network}. */
public final class Link {

  private static final double SHORTEST_PAUSE_MS = 20;

  final LinkDirection in;
  final LinkDirection out;
  final double latencyMs;

  /** The flows that this machine opened and that are in use. Only its own thread adds to them. */
  final List<ConnectionDirection> active = new ArrayList<>();

  private final Network network;
  private final LinkSpec hardware;
  private final SplittableRandom random;
  private double pauseFromMs;
  private double pauseUntilMs;

  Link(Network network, LinkSpec hardware, double outBytesPerSecond, SplittableRandom random) {
    this.network = network;
    this.hardware = hardware;
    this.random = random;
    double speed = random.nextDouble(2 / 3.0, 4 / 3.0);
    in = new LinkDirection(speed * hardware.bytesPerSecond());
    out = new LinkDirection(speed * outBytesPerSecond);
    latencyMs = random.nextDouble(0.5, 1.5) * hardware.latencyMs();
    drawPause(network.nowMs());
  }

  /** Opens a connection on which this machine sends. */
  public ConnectionDirection flowTo(Link other) {
    return new ConnectionDirection(network, this, this, other);
  }

  /** Opens a connection on which this machine receives. */
  public ConnectionDirection flowFrom(Link other) {
    return new ConnectionDirection(network, this, other, this);
  }

  /** Caps its speed each way. Infinity lifts the cap. */
  public void limit(double bytesPerSecond) {
    in.limit(bytesPerSecond);
    out.limit(bytesPerSecond);
  }

  /** How long so many bytes take to leave, if nothing else is sent. */
  public double sendingMs(long bytes) {
    return bytes / out.bytesPerMs();
  }

  void beginStep(long nowMs, long stepMs) {
    if (nowMs >= pauseUntilMs) {
      drawPause(nowMs);
    }
    double openMs = nowMs >= pauseFromMs ? 0 : (double) stepMs;
    in.beginStep(openMs);
    out.beginStep(openMs);
  }

  /** Pauses come at random, and their lengths are uniform on a logarithmic scale. */
  private void drawPause(long afterMs) {
    double range = Math.max(1, hardware.longestPauseMs() / SHORTEST_PAUSE_MS);
    pauseFromMs = afterMs - hardware.pauseEveryMs() * StrictMath.log(random.nextDouble());
    pauseUntilMs = pauseFromMs + SHORTEST_PAUSE_MS * StrictMath.pow(range, random.nextDouble());
  }
}
