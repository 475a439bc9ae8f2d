package dev.weir.lab.subscribers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/** One request on a connection of its own, which is dearer for a gateway than a shared one. */
final class HttpCall implements SseClientThread.Peer {

  /**
   * What came of a request.
   *
   * @param delayMs from when it was wanted to its last byte
   * @param response with its status line and headers; empty if the connection failed
   */
  record Answer(long delayMs, String response) {

    boolean ok() {
      return response.startsWith(" 200 ", "HTTP/1.1".length());
    }

    String body() {
      return response.substring(response.indexOf("\r\n\r\n")).strip();
    }
  }

  private final long sinceMs = System.currentTimeMillis();
  private final ByteArrayOutputStream response = new ByteArrayOutputStream();
  private final String request;
  private final Consumer<Answer> onAnswer;
  private SocketChannel channel;

  HttpCall(String path, String token, Consumer<Answer> onAnswer) {
    this.request = SseClientThread.request(path, token) + "\r\n";
    this.onAnswer = onAnswer;
  }

  void begin(Selector selector, int port) {
    channel = SseClientThread.openSocket();
    try {
      channel.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      channel.register(selector, ask() ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT, this);
    } catch (IOException e) {
      finish("");
    }
  }

  @Override
  public void serve(SelectionKey key, ByteBuffer buffer) {
    try {
      if (!key.isReadable()) {
        key.interestOps(ask() ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT);
      } else if (channel.read(buffer.clear()) < 0) {
        finish(response.toString(ISO_8859_1));
      } else {
        response.write(buffer.array(), buffer.arrayOffset(), buffer.position());
      }
    } catch (IOException e) {
      finish("");
    }
  }

  private boolean ask() throws IOException {
    return channel.finishConnect()
        && channel.write(ByteBuffer.wrap(request.getBytes(ISO_8859_1))) > 0;
  }

  private void finish(String received) {
    onAnswer.accept(new Answer(System.currentTimeMillis() - sinceMs, received));
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
