package dev.weir.lab.subscribers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Thousands of Server-Sent Events clients on the caller's thread. An HTTP library for each would
 * take more CPU than the gateway does, and the benchmark would measure the clients.
 */
final class Audience implements AutoCloseable {

  private static final long RETRY_MS = 100;

  /** One event as one subscriber received it. */
  record Receipt(int subscriber, long atMs, String data) {}

  private final Selector selector = Selector.open();
  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
  private final List<Integer> ports;
  private final Consumer<Receipt> onReceipt;
  private final List<Client> waiting = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private int listening;

  /** Every client begins on the first port, and moves to the next whenever its stream fails. */
  Audience(List<Integer> ports, Consumer<Receipt> onReceipt) throws IOException {
    this.ports = ports;
    this.onReceipt = onReceipt;
  }

  void join(int subscriber, String path, String token) {
    Client client = new Client(subscriber, path, token);
    clients.add(client);
    client.connect();
  }

  /** Makes every client that is listening hang up and resume on the next port. */
  void moveAll() {
    clients.stream().filter(client -> client.open).forEach(Client::move);
  }

  /** How many clients hold an open stream. */
  int listening() {
    return listening;
  }

  /** Serves the sockets that are ready, waiting a moment for one to be. */
  void step() throws IOException {
    selector.select(key -> ((Client) key.attachment()).serve(key), 5);
    long nowMs = System.currentTimeMillis();
    List<Client> due = waiting.stream().filter(client -> client.retryAtMs <= nowMs).toList();
    waiting.removeIf(client -> client.retryAtMs <= nowMs);
    due.forEach(Client::connect);
  }

  @Override
  public void close() throws IOException {
    for (SelectionKey key : selector.keys()) {
      key.channel().close();
    }
    selector.close();
  }

  private final class Client {

    private final int subscriber;
    private final String path;
    private final String token;
    private final StringBuilder unread = new StringBuilder();
    private SocketChannel channel;
    private boolean open;
    private String lastId = "";
    private int moves;
    private long retryAtMs;

    Client(int subscriber, String path, String token) {
      this.subscriber = subscriber;
      this.path = path;
      this.token = token;
    }

    void connect() {
      try {
        channel = SocketChannel.open();
        channel.configureBlocking(false);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot open a socket. Is ulimit -n high enough?", e);
      }
      int port = ports.get(moves % ports.size());
      try {
        boolean done =
            channel.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        channel.register(selector, done ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT, this);
      } catch (IOException e) {
        move();
      }
    }

    void serve(SelectionKey key) {
      try {
        if (key.isReadable()) {
          read();
        } else if (channel.finishConnect()) {
          // HTTP/1.0, so that the answer is not chunked.
          String request =
              "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\nLast-Event-ID: %s\r\n\r\n";
          channel.write(ISO_8859_1.encode(request.formatted(path, token, lastId)));
          key.interestOps(SelectionKey.OP_READ);
        }
      } catch (IOException e) {
        move();
      }
    }

    private void read() throws IOException {
      int count = channel.read(buffer.clear());
      if (count < 0) {
        throw new IOException("The stream ended");
      }
      unread.append(new String(buffer.array(), 0, count, ISO_8859_1));
      if (!open) {
        int headersEnd = unread.indexOf("\r\n\r\n");
        if (headersEnd < 0) {
          return;
        }
        if (!unread.substring(0, unread.indexOf("\r")).contains(" 200 ")) {
          throw new IOException("The gateway refused");
        }
        unread.delete(0, headersEnd + 4);
        open = true;
        listening++;
      }
      for (int end = unread.indexOf("\n\n"); end >= 0; end = unread.indexOf("\n\n")) {
        dispatch(unread.substring(0, end));
        unread.delete(0, end + 2);
      }
    }

    private void dispatch(String event) {
      for (String line : event.split("\n", -1)) {
        if (line.startsWith("id: ")) {
          lastId = line.substring("id: ".length());
        } else if (line.startsWith("data: ") && event.startsWith("event: window\n")) {
          String data = line.substring("data: ".length());
          onReceipt.accept(new Receipt(subscriber, System.currentTimeMillis(), data));
        }
      }
    }

    /** A stream that breaks is reopened at once; an attempt that fails, after a pause. */
    private void move() {
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      retryAtMs = open ? 0 : System.currentTimeMillis() + RETRY_MS;
      listening -= open ? 1 : 0;
      open = false;
      moves++;
      unread.setLength(0);
      waiting.add(this);
    }
  }
}
