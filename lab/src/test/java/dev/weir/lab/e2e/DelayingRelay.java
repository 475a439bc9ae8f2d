package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Passes connections on to a port of loopback, and holds back each request for a while. */
final class DelayingRelay implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket listener = new ServerSocket(0, 100, LOOPBACK);
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private volatile long answerDelayMs;
  private volatile long setupMs;
  private volatile Predicate<String> isLastRequest = request -> false;

  DelayingRelay(int toPort, long delayMs) throws IOException {
    threads.execute(
        () -> {
          while (!listener.isClosed()) {
            relayNext(toPort, delayMs);
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  /** New connections hold back each 64 KiB of an answer for this long. */
  void slowAnswers(long delayMs) {
    answerDelayMs = delayMs;
  }

  /** New connections carry nothing for this long. */
  void slowSetup(long delayMs) {
    setupMs = delayMs;
  }

  /** A connection passes on nothing after a request that holds this text. */
  void stallAfter(String text) {
    isLastRequest = request -> request.contains(text);
  }

  private void relayNext(int toPort, long delayMs) {
    try {
      Socket client = listener.accept();
      threads.execute(() -> relay(client, toPort, delayMs));
    } catch (IOException closed) {
      // The loop ends.
    }
  }

  private void relay(Socket client, int toPort, long delayMs) {
    try (client;
        Socket server = new Socket(LOOPBACK, toPort)) {
      Thread.sleep(setupMs);
      threads.execute(() -> copy(server, client, answerDelayMs, answer -> false));
      copy(client, server, delayMs, request -> isLastRequest.test(request));
    } catch (IOException | InterruptedException refused) {
      // The client sees its connection close, and tries again.
    }
  }

  private static void copy(Socket from, Socket to, long delayMs, Predicate<String> isLast) {
    byte[] bytes = new byte[1 << 16];
    try (to) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(bytes)) >= 0; ) {
        Thread.sleep(delayMs);
        to.getOutputStream().write(bytes, 0, length);
        if (isLast.test(new String(bytes, 0, length, ISO_8859_1))) {
          from.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
      }
    } catch (IOException | InterruptedException ended) {
      // Closing one side ends the copy in the other direction.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
