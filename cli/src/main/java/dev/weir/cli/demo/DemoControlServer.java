package dev.weir.cli.demo;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_OK;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.function.Supplier;

/** Where the gateway sends presses of the dashboard's demo buttons. */
final class DemoControlServer implements AutoCloseable {

  /** What a press did, or why it did nothing, in words for whoever pressed. */
  record Answer(boolean done, String message) {}

  /** Unguessable, or any page open in a browser on this machine could press the buttons. */
  private final String secretPath = "/" + UUID.randomUUID();

  private final HttpServer server;

  DemoControlServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  String url() {
    return "http://localhost:" + server.getAddress().getPort() + secretPath;
  }

  void add(String button, Supplier<Answer> action) {
    server.createContext(
        secretPath + "/" + button,
        exchange -> {
          try (exchange) {
            if (!exchange.getRequestMethod().equals("POST")) {
              exchange.sendResponseHeaders(HTTP_BAD_METHOD, -1);
              return;
            }
            Answer answer = action.get();
            byte[] body = answer.message().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(answer.done() ? HTTP_OK : HTTP_CONFLICT, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
