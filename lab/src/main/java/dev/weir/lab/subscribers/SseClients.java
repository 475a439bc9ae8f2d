package dev.weir.lab.subscribers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Thousands of Server-Sent Events clients. Real ones have a machine each, so these get a thread for
 * every core, and no HTTP library: otherwise the benchmark would measure the clients.
 */
final class SseClients implements AutoCloseable {

  private static final int MOST_THREADS = 4;

  /** One event as one subscriber received it. */
  record Receipt(int subscriber, long atMs, String event, String data) {}

  private final List<SseClientThread> sections = new ArrayList<>();

  /**
   * Every client begins on the first port, and moves to the next whenever its stream fails.
   *
   * @param onReceipt is called on several threads
   */
  SseClients(List<Integer> ports, Consumer<Receipt> onReceipt) throws IOException {
    while (sections.size() < Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors())) {
      sections.add(new SseClientThread(ports, onReceipt));
    }
    sections.forEach(SseClientThread::start);
  }

  void join(int subscriber, String path, String token) {
    sections.get(subscriber % sections.size()).join(subscriber, path, token);
  }

  void call(int subscriber, HttpCall call) {
    sections.get(subscriber % sections.size()).call(call);
  }

  /** Makes every client that is listening hang up and resume on the next port. */
  void moveAll() {
    sections.forEach(SseClientThread::moveAll);
  }

  /** How many clients hold an open stream. */
  int listening() {
    return sections.stream().mapToInt(SseClientThread::listening).sum();
  }

  @Override
  public void close() {
    sections.forEach(SseClientThread::close);
  }
}
