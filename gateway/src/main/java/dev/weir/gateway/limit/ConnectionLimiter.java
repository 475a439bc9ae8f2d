package dev.weir.gateway.limit;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.weir.engine.Metric;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;

/**
 * Limits the number and memory of connections by closing some. It never stops accepting, since that
 * would fail health checks too. Connections that have shown a valid token are kept apart from those
 * that have not, so no flood without a token can displace them. {@code SseStreams} limits the
 * connections that carry streams.
 */
public final class ConnectionLimiter implements Connection.Listener {

  private static final int MOST_ANONYMOUS = 4000;
  private static final int MOST_IDENTIFIED = 2000;
  private static final long MOST_UNSENT_BYTES = 96L << 20;

  /**
   * Connections without a token, by address. The oldest is closed first, so that a new client has
   * time to send its request.
   */
  private final FairShareResourceLimiter<Connection> anonymous;

  /** By caller, least recently used first. */
  private final FairShareResourceLimiter<Connection> identified;

  /** By caller and by the memory behind an answer that the client has not taken yet. */
  private final FairShareResourceLimiter<Connection> unsent;

  public ConnectionLimiter(MeterRegistry meters) {
    // Leaves file descriptors for Kafka's clients, which anonymous connections must not use up.
    long descriptors =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    anonymous =
        new FairShareResourceLimiter<>(
            Math.min(MOST_ANONYMOUS, descriptors / 4), evictor(meters, "anonymous"));
    identified =
        new FairShareResourceLimiter<>(
            Math.min(MOST_IDENTIFIED, descriptors / 4), evictor(meters, "identified"));
    unsent = new FairShareResourceLimiter<>(MOST_UNSENT_BYTES, evictor(meters, "unsent"));
    Metric.GATEWAY_CONNECTIONS.gauge(meters, () -> anonymous.size() + identified.size());
  }

  /** Counts the evictions from one pool. */
  public static Counter evictions(MeterRegistry meters, String pool) {
    return Metric.GATEWAY_EVICTIONS.counter(meters, pool);
  }

  private static Consumer<Connection> evictor(MeterRegistry meters, String pool) {
    Counter evictions = evictions(meters, pool);
    return connection -> {
      evictions.increment();
      cut(connection);
    };
  }

  public static void cut(Connection connection) {
    connection.getEndPoint().close(new EofException("Closed by the gateway"));
  }

  public static Connection of(Request request) {
    return request.getConnectionMetaData().getConnection();
  }

  /** Who is behind a connection, as far as can be told without a token. */
  public static Object addressOf(Connection connection) {
    return connection.getEndPoint().getRemoteSocketAddress() instanceof InetSocketAddress remote
        ? remote.getAddress()
        : "closed";
  }

  @Override
  public void onOpened(Connection connection) {
    hold(anonymous, addressOf(connection), connection, 1);
  }

  /** Notes that a connection has carried a caller's valid token. */
  public void identify(Connection connection, Object caller) {
    anonymous.remove(connection);
    hold(identified, caller, connection, 1);
  }

  /** Leaves a connection to {@code SseStreams}, which closes it when its stream ends. */
  public void handOver(Connection connection) {
    identified.remove(connection);
  }

  /** Notes that an answer has made progress, and how much memory it holds until {@link #sent}. */
  void sending(Connection connection, Object caller, long heldBytes) {
    hold(unsent, caller, connection, heldBytes);
  }

  void sent(Connection connection) {
    unsent.remove(connection);
  }

  private static void hold(
      FairShareResourceLimiter<Connection> pool, Object owner, Connection connection, long weight) {
    pool.add(owner, connection, weight);
    if (!connection.getEndPoint().isOpen()) {
      pool.remove(connection); // Its closing may have been reported already.
    }
  }

  @Override
  public void onClosed(Connection connection) {
    anonymous.remove(connection);
    identified.remove(connection);
    unsent.remove(connection);
  }
}
