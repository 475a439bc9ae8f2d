package dev.weir.gateway.http;

import dev.weir.core.job.SetupException;
import dev.weir.gateway.limit.ConnectionLimiter;
import dev.weir.gateway.limit.FairHandshakes;
import dev.weir.gateway.limit.HeaderCountLimit;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.SelectableChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** The socket and its limits. */
public final class HttpListener implements AutoCloseable {

  private static final int FIRST_PORT = 8080;
  private static final int PORTS_TO_TRY = 100;
  private static final int MOST_PENDING = 256;
  private static final int MOST_HEADER_BYTES = 16 * 1024;
  private static final int IDLE_MS = 30_000;

  /**
   * Without a limit, the kernel buffers megabytes for each stalled client, which hides that it is
   * slow.
   */
  private static final int SEND_BUFFER_BYTES = 128 * 1024;

  /** A PKCS #12 file with the server's key and certificates, and a file with its password. */
  public record Tls(Path keystore, Path passwordFile) {}

  /**
   * Keeps the accepting thread from running far ahead of {@link ConnectionLimiter}, which evicts.
   */
  private static final class Pending implements SelectorManager.AcceptListener {
    private final Semaphore room = new Semaphore(MOST_PENDING);
    private final Set<SelectableChannel> channels = ConcurrentHashMap.newKeySet();

    @Override
    public void onAccepting(SelectableChannel channel) {
      try {
        room.acquire();
        channels.add(channel);
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
      }
    }

    @Override
    public void onAccepted(SelectableChannel channel) {
      if (channels.remove(channel)) {
        room.release();
      }
    }

    @Override
    public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
      onAccepted(channel);
    }
  }

  private final Server server;
  private final ServerConnector connector;

  /** Listens on a port or, without one, on the first that is free from 8080. */
  public HttpListener(InetAddress address, OptionalInt port, Optional<Tls> tls, Router router) {
    this(address, port, tls, router, router.connections(), "--http-port");
  }

  HttpListener(
      InetAddress address,
      OptionalInt port,
      Optional<Tls> tls,
      Handler handler,
      ConnectionLimiter connections,
      String portFlag) {
    QueuedThreadPool threads = new QueuedThreadPool(7, 3);
    threads.setName("weir-http");
    threads.setReservedThreads(0);
    server = new Server(threads);
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setRequestHeaderSize(MOST_HEADER_BYTES);
    // A cache of parsed headers would cost each of thousands of idle streams about 100 kB.
    http.setHeaderCacheSize(0);
    if (tls.isPresent()) {
      http.addCustomizer(new SecureRequestCustomizer(false));
    }
    HeaderCountLimit requests = new HeaderCountLimit(http);
    requests.addEventListener(connections);
    ConnectionFactory[] protocols =
        Stream.concat(
                tls.map(its -> new FairHandshakes(keys(its), requests.getProtocol())).stream(),
                Stream.of(requests))
            .toArray(ConnectionFactory[]::new);
    // One acceptor thread, since during a flood the selector would otherwise do nothing but accept.
    connector = new ServerConnector(server, 1, 1, protocols);
    connector.addEventListener(new Pending());
    connector.setHost(address.getHostAddress());
    connector.setIdleTimeout(IDLE_MS);
    connector.setAcceptedSendBufferSize(SEND_BUFFER_BYTES);
    // When another gateway dies, all of its subscribers arrive at once.
    connector.setAcceptQueueSize(SseStreams.MOST_SUBSCRIBERS);
    server.addConnector(connector);
    server.setHandler(handler);
    server.setErrorHandler(HttpListener::explain);
    bind(port, portFlag);
    LifeCycle.start(server);
  }

  private void bind(OptionalInt asked, String flag) {
    int first = asked.orElse(FIRST_PORT);
    int last = asked.orElse(FIRST_PORT + PORTS_TO_TRY - 1);
    for (int port = first; ; port++) {
      try {
        connector.setPort(port);
        connector.open();
        return;
      } catch (IOException e) {
        if (port == last) {
          throw new SetupException(
              "Cannot listen on %s port %d. Choose a free one with %s."
                  .formatted(connector.getHost(), first, flag),
              e);
        }
      }
    }
  }

  private static SslContextFactory.Server keys(Tls tls) {
    try {
      String password = Files.readString(tls.passwordFile()).strip();
      SslContextFactory.Server keys = new SslContextFactory.Server();
      keys.setKeyStore(KeyStore.getInstance(tls.keystore().toFile(), password.toCharArray()));
      keys.setKeyStorePassword(password);
      return keys;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new SetupException(
          "Cannot open the keystore %s with the password in %s. Check both files."
              .formatted(tls.keystore(), tls.passwordFile()),
          e);
    }
  }

  /** Answers for requests that Jetty refused before they reached the router, in the same form. */
  private static boolean explain(Request request, Response response, Callback done) {
    int status = response.getStatus();
    ApiError problem =
        switch (status) {
          case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
              new ApiError(
                  status,
                  "too_large",
                  "Keep the address and headers under %d bytes, and send at most %d headers."
                      .formatted(MOST_HEADER_BYTES, HeaderCountLimit.MOST_HEADERS));
          case HttpStatus.INTERNAL_SERVER_ERROR_500 -> ApiError.internal();
          default -> new ApiError(status, "bad_request", "Send a well-formed HTTP/1.1 request.");
        };
    response.write(true, problem.describeIn(response), done);
    return true;
  }

  public int port() {
    return connector.getLocalPort();
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }
}
