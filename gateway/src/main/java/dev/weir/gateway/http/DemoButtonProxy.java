package dev.weir.gateway.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.eclipse.jetty.server.Request;

/** Passes the dashboard's two demo buttons on to the process that runs the demo. */
record DemoButtonProxy(URI address) {

  private static final int TIMEOUT_MS = 5000;
  private static final int MOST_REPLY_BYTES = 1000;

  /** What the demo said that it did. */
  record Done(String message) {}

  Done press(String button, Request request) {
    Authenticator.requireOwnPage(request);
    try {
      URI target = URI.create(address.toString().replaceFirst("/*$", "/") + button);
      HttpURLConnection connection = (HttpURLConnection) target.toURL().openConnection();
      connection.setRequestMethod("POST");
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS);
      if (connection.getResponseCode() >= 300) {
        throw new ApiError(409, "refused", text(connection.getErrorStream(), "The demo refused."));
      }
      return new Done(text(connection.getInputStream(), "Done."));
    } catch (IOException e) {
      throw new ApiError(502, "demo_unreachable", "The demo does not answer. Is it still running?");
    }
  }

  private static String text(InputStream reply, String ifEmpty) throws IOException {
    try (reply) {
      byte[] bytes = reply == null ? new byte[0] : reply.readNBytes(MOST_REPLY_BYTES);
      String text = new String(bytes, StandardCharsets.UTF_8).strip();
      return text.isEmpty() ? ifEmpty : text;
    }
  }
}
