package dev.weir.lab.subscribers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.lab.subscribers.SseClients.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The part of an {@link SseClients} that one thread serves. */
final class SseClientThread {

  private static final long RETRY_MS = 100;

  /** The client's end of one connection. */
  interface Peer {
    void serve(SelectionKey key, ByteBuffer buffer);
  }

  private final Selector selector = Selector.open();
  private final Queue<Runnable> errands = new ConcurrentLinkedQueue<>();
  private final AtomicInteger listening = new AtomicInteger();
  private final List<Integer> ports;
  private final Consumer<Receipt> onReceipt;
  private volatile boolean closed;

  // Owned by the thread.
  private final List<Client> clients = new ArrayList<>();
  private final Queue<Client> retrying = new ArrayDeque<>();

  SseClientThread(List<Integer> ports, Consumer<Receipt> onReceipt) throws IOException {
    this.ports = ports;
    this.onReceipt = onReceipt;
  }

  void start() {
    new Thread(this::serve, "audience").start();
  }

  void join(int subscriber, String path, String token) {
    Client client = new Client(subscriber, path, token);
    errands.add(() -> clients.add(client));
    errands.add(client::connect);
  }

  /** Makes a request of the first gateway. */
  void call(HttpCall call) {
    errands.add(() -> call.begin(selector, ports.get(0)));
    selector.wakeup();
  }

  /** HTTP/1.0, so that the answer is not chunked. The empty line is left to the caller. */
  static String request(String path, String token) {
    return "GET " + path + " HTTP/1.0\r\nAuthorization: Bearer " + token + "\r\n";
  }

  static SocketChannel openSocket() {
    try {
      SocketChannel channel = SocketChannel.open();
      channel.configureBlocking(false);
      return channel;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open a socket. Is ulimit -n high enough?", e);
    }
  }

  /** Returns once all have hung up. */
  void moveAll() {
    Runnable move = () -> clients.stream().filter(client -> client.open).forEach(Client::move);
    CompletableFuture.runAsync(move, errands::add).join();
  }

  int listening() {
    return listening.get();
  }

  void close() {
    closed = true;
  }

  private void serve() {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    try (selector) {
      while (!closed) {
        selector.select(key -> ((Peer) key.attachment()).serve(key, buffer), RETRY_MS / 10);
        while (!errands.isEmpty()) {
          errands.remove().run();
        }
        while (!retrying.isEmpty() && retrying.peek().retryAtMs <= System.currentTimeMillis()) {
          retrying.remove().connect();
        }
      }
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Client implements Peer {

    private final int subscriber;
    private final String request;
    private final StringBuilder unread = new StringBuilder();
    private SocketChannel channel;
    private boolean open;
    private String lastId = "";
    private int moves;
    private long retryAtMs;

    Client(int subscriber, String path, String token) {
      this.subscriber = subscriber;
      request = request(path, token);
    }

    void connect() {
      channel = openSocket();
      int port = ports.get(moves % ports.size());
      try {
        channel.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        channel.register(selector, ask() ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT, this);
      } catch (IOException e) {
        move();
      }
    }

    @Override
    public void serve(SelectionKey key, ByteBuffer buffer) {
      try {
        if (key.isReadable()) {
          read(buffer);
        } else if (ask()) {
          key.interestOps(SelectionKey.OP_READ);
        }
      } catch (IOException e) {
        move();
      }
    }

    /** Sends the request, if the connection has been made. */
    private boolean ask() throws IOException {
      if (!channel.finishConnect()) {
        return false;
      }
      String whole = request + "Last-Event-ID: " + lastId + "\r\n\r\n";
      channel.write(ByteBuffer.wrap(whole.getBytes(ISO_8859_1)));
      return true;
    }

    private void read(ByteBuffer buffer) throws IOException {
      int count = channel.read(buffer.clear());
      if (count < 0) {
        throw new IOException("The stream ended");
      }
      unread.append(new String(buffer.array(), buffer.arrayOffset(), count, ISO_8859_1));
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
        listening.incrementAndGet();
      }
      for (int end = unread.indexOf("\n\n"); end >= 0; end = unread.indexOf("\n\n")) {
        dispatch(unread.substring(0, end));
        unread.delete(0, end + 2);
      }
    }

    private void dispatch(String event) {
      String name = "";
      for (String line : event.split("\n", -1)) {
        if (line.startsWith("id: ")) {
          lastId = line.substring("id: ".length());
        } else if (line.startsWith("event: ")) {
          name = line.substring("event: ".length());
        } else if (line.startsWith("data: ")) {
          String data = line.substring("data: ".length());
          onReceipt.accept(new Receipt(subscriber, System.currentTimeMillis(), name, data));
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
      moves++;
      unread.setLength(0);
      if (open) {
        open = false;
        listening.decrementAndGet();
        connect();
      } else {
        retryAtMs = System.currentTimeMillis() + RETRY_MS;
        retrying.add(this);
      }
    }
  }
}
