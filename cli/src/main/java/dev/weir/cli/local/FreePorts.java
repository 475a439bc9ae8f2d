package dev.weir.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Finds ports for processes that are yet to start. */
public final class FreePorts {

  // Below the ephemeral range, or an outgoing connection could take a port during a restart.
  private static final int FIRST = 20_000;
  private static final int COUNT = 12_000;

  private static int next = ThreadLocalRandom.current().nextInt(COUNT);

  private FreePorts() {}

  /** A port that is free now and that this process has not handed out lately. */
  public static synchronized int free() {
    for (int tried = 0; tried < COUNT; tried++) {
      next = (next + 1) % COUNT;
      if (isFree(FIRST + next)) {
        return FIRST + next;
      }
    }
    throw new IllegalStateException("No port is free");
  }

  /** The lower of two free ports in a row. */
  public static synchronized int freePair() {
    int port = free();
    for (int following; (following = free()) != port + 1; ) {
      port = following;
    }
    return port;
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
