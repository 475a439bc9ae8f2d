package dev.weir.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A load balancer on loopback, which sends each new connection to one gateway. */
final class Relay implements AutoCloseable {

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile int port;
  private volatile boolean isFrozen;

  Relay(Served first) throws IOException {
    port = first.gateway.port();
    inBackground(this::accept);
  }

  String url() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** How many it has taken. */
  int connections() {
    return sockets.size() / 2;
  }

  /**
   * Connections are still taken and stay open, as a stopped process's do, but nothing comes back.
   */
  void freeze() {
    isFrozen = true;
  }

  /** Cuts every connection, and sends new ones to another gateway. */
  void moveTo(Served next) throws IOException {
    port = next.gateway.port();
    isFrozen = false;
    cutAll();
  }

  private void accept() throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket gateway = new Socket(InetAddress.getLoopbackAddress(), port);
      sockets.addAll(List.of(client, gateway));
      inBackground(() -> copy(client, gateway));
      inBackground(() -> copy(gateway, client));
    }
  }

  private void copy(Socket from, Socket to) throws IOException {
    byte[] bytes = new byte[8192];
    try (to) {
      for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
        to.getOutputStream().write(bytes, 0, isFrozen ? 0 : count);
      }
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void inBackground(Work work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // That ends its work.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  private void cutAll() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    cutAll();
  }
}
