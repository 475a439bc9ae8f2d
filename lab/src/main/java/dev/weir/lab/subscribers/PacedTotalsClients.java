package dev.weir.lab.subscribers;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Asks for campaigns' totals at a fixed rate, and checks each. A delay runs from when its request
 * was due, so a stall counts for every request that it holds up. There is no HTTP library, which
 * would cost more than the gateway does.
 */
final class PacedTotalsClients {

  private static final int CONNECTIONS = 16;
  private static final int MOST_SHOWN = 5;
  private static final Pattern ERROR = Pattern.compile("\"error\":\"(\\w+)");
  private static final Pattern HEAD =
      Pattern.compile("Content-Length: (\\d+)\r\n.*?(?<=\r\n)\r\n", Pattern.DOTALL);

  interface Truth {
    boolean isRight(int campaign, String answer);
  }

  private final int port;
  private final int campaigns;
  private final IntFunction<String> names;
  private final Optional<Truth> truth;
  private final Consumer<String> onWrong;
  private final AtomicInteger wrong = new AtomicInteger();
  private final Map<String, Integer> refusals = new ConcurrentHashMap<>();

  /** The first few wrong answers are passed on whole, as they come. */
  PacedTotalsClients(int port, int campaigns, Truth truth, Consumer<String> onWrong) {
    this(port, campaigns, LongHistory::campaign, Optional.of(truth), onWrong);
  }

  /** Without a truth, it notes only refusals. */
  PacedTotalsClients(
      int port,
      int campaigns,
      IntFunction<String> names,
      Optional<Truth> truth,
      Consumer<String> onWrong) {
    this.names = names;
    this.onWrong = onWrong;
    this.port = port;
    this.campaigns = campaigns;
    this.truth = truth;
  }

  /** How many requests got each error. */
  Map<String, Integer> refusals() {
    return refusals;
  }

  int wrong() {
    return wrong.get();
  }

  /** Takes each of some ranges in turn, and gives every delay in milliseconds. */
  List<Long> run(List<String> ranges, int perSecond, int seconds)
      throws InterruptedException, ExecutionException {
    Callable<List<Long>> client =
        () ->
            ask(
                ranges,
                1_000_000_000L * CONNECTIONS / perSecond,
                perSecond * seconds / CONNECTIONS);
    ExecutorService threads = Executors.newFixedThreadPool(CONNECTIONS);
    try {
      List<Long> delaysMs = new ArrayList<>();
      for (Future<List<Long>> each : threads.invokeAll(Collections.nCopies(CONNECTIONS, client))) {
        delaysMs.addAll(each.get());
      }
      return delaysMs;
    } finally {
      threads.shutdownNow();
    }
  }

  private List<Long> ask(List<String> ranges, long gapNs, int count) throws IOException {
    List<Long> delaysMs = new ArrayList<>();
    byte[] buffer = new byte[16 << 10];
    long dueNs = System.nanoTime() + ThreadLocalRandom.current().nextLong(gapNs);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(60_000);
      for (int nth = 0; nth < count; nth++, dueNs += gapNs) {
        LockSupport.parkNanos(dueNs - System.nanoTime());
        int campaign = ThreadLocalRandom.current().nextInt(campaigns);
        String request =
            "GET /api/queries/pacing/totals?campaign_id="
                + names.apply(campaign)
                + "&"
                + ranges.get(nth % ranges.size())
                + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        String answer = readAnswer(socket.getInputStream(), buffer);
        delaysMs.add((System.nanoTime() - dueNs) / 1_000_000);
        check(campaign, answer);
      }
    }
    return delaysMs;
  }

  /** An answer this short has a length and no chunks. */
  private static String readAnswer(InputStream in, byte[] buffer) throws IOException {
    for (int length = 0; ; ) {
      int more = in.read(buffer, length, buffer.length - length);
      if (more <= 0) {
        throw new IOException("The gateway hung up");
      }
      length += more;
      String answer = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
      Matcher head = HEAD.matcher(answer);
      if (head.find() && length == head.end() + Integer.parseInt(head.group(1))) {
        return answer;
      }
    }
  }

  void check(int campaign, String answer) {
    Matcher error = ERROR.matcher(answer);
    if (error.find()) {
      refusals.merge(error.group(1), 1, Integer::sum);
    } else if (truth.isPresent()
        && !truth.get().isRight(campaign, answer)
        && wrong.incrementAndGet() <= MOST_SHOWN) {
      onWrong.accept(names.apply(campaign) + " got " + answer);
    }
  }
}
