package dev.weir.gateway.http;

import dev.weir.gateway.limit.ConnectionLimiter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * A second port, for probes and Prometheus. It serves health and metrics without a token, and
 * nothing else. It has its own threads and connections, so a flood of the public port cannot fail a
 * liveness probe, and a node that serves no results needs no key.
 */
public final class MonitoringPort {

  private static final Set<String> PATHS = Set.of("/healthz", "/readyz", "/metrics");
  private static final String MARK = MonitoringPort.class.getName();

  private MonitoringPort() {}

  /** Starts to listen, and passes the router what it may answer. */
  public static HttpListener open(InetAddress address, int port, Router router) {
    Handler handler =
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback done) {
            if (PATHS.contains(request.getHttpURI().getDecodedPath())) {
              request.setAttribute(MARK, true);
              return router.handle(request, response, done);
            }
            ApiError refusal =
                ApiError.notFound("This port has only /healthz, /readyz and /metrics.");
            response.write(true, refusal.describeIn(response), done);
            return true;
          }
        };
    ConnectionLimiter own = new ConnectionLimiter(new SimpleMeterRegistry());
    return new HttpListener(
        address, OptionalInt.of(port), Optional.empty(), handler, own, "--monitoring-port");
  }

  /** Whether a request came through this port. */
  static boolean carried(Request request) {
    return request.getAttribute(MARK) != null;
  }
}
