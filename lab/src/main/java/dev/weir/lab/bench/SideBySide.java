package dev.weir.lab.bench;

import static dev.weir.lab.bench.Schedule.WINDOW_MS;

import dev.weir.cli.local.Child;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.SetupException;
import dev.weir.engine.kafka.Topics;
import dev.weir.lab.Metrics;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Two generators of stock producers that send the same events at the same time, one with taps.
 * Whatever slows the machine slows both, and they keep swapping cores, since cores differ too.
 */
final class SideBySide {

  /**
   * @param bytesShare what digests added to the bytes of the tapped topic
   * @param digestedShare of the node's events; a tap that is off would be cheap
   */
  record Result(double tappedNs, double stockNs, double bytesShare, double digestedShare) {
    double growth() {
      return tappedNs / stockNs - 1;
    }
  }

  /** The totals at one time. */
  private record Reading(long timeMs, Upstream tapped, Upstream stock, Map<String, Double> node) {}

  private static final String UNTAPPED = "untapped";
  private static final Topics TOPICS = new Topics("weir");
  private static final Pattern NODE_PORT = Pattern.compile("is running, at \\S+:(\\d+)");
  private static final long SWAP_EVERY_MS = 500;
  private static final double MOST_OFF_SCHEDULE = 0.01;

  private final BenchOptions options;
  private final Workload workload;
  private final Path folder;
  private final List<Child> processes = new ArrayList<>();
  private final List<Cores> seats;
  private final Cores rest;

  SideBySide(BenchOptions options, Workload workload, Path folder) {
    this.options = options;
    this.workload = workload;
    this.folder = folder;
    Cores cores = Cores.allowed();
    int each = Math.max(1, cores.count() * 3 / 8);
    seats = List.of(cores.first(each), cores.skip(cores.count() - each));
    rest = cores.count() > 2 * each ? cores.skip(each).first(cores.count() - 2 * each) : cores;
  }

  Result run(double nodeCpus) throws IOException, InterruptedException {
    try (FreshBroker broker = new FreshBroker(folder, rest)) {
      try {
        return measure(broker.kafka(), nodeCpus);
      } finally {
        processes.forEach(Child::kill);
      }
    }
  }

  private Result measure(LocalKafka kafka, double nodeCpus)
      throws IOException, InterruptedException {
    workload.topic(Trial.INPUT).ensure(kafka.settings());
    workload.topic(UNTAPPED).ensure(kafka.settings());
    Contender weir = Contender.parse("weir:" + nodeCpus);
    processes.addAll(new Launcher(options).start(weir, kafka.bootstrap(), TOPICS, folder));
    for (Child node : processes) {
      rest.confine(node.pid());
    }

    // A tap does more at a window's start than at its end, so only whole windows' lengths will do.
    long measuredMs = Math.max(1, options.burstSeconds * 1000L / WINDOW_MS) * WINDOW_MS;
    long startMs = System.currentTimeMillis() + Schedule.BOOT_MS;
    long warmMs = startMs + options.warmUpSeconds * 1000L;
    var load = workload.sustained(kafka.bootstrap(), startMs, warmMs + 2 * measuredMs - startMs);
    Child tapped = generate(load, true, seats.get(0));
    Child stock = generate(load, false, seats.get(1));

    swapUntil(warmMs, tapped, stock);
    Reading from = read(kafka, tapped, stock);
    swapUntil(from.timeMs() + measuredMs, tapped, stock);
    Reading to = read(kafka, tapped, stock);

    Upstream withTaps = to.tapped().minus(from.tapped());
    Upstream without = to.stock().minus(from.stock());
    return new Result(
        1e9 * withTaps.producerSeconds() / sent(kafka, Trial.INPUT, from, to),
        1e9 * without.producerSeconds() / sent(kafka, UNTAPPED, from, to),
        withTaps.digestShare(),
        rise("events_digested_total", from, to) / rise("events_total", from, to));
  }

  private Child generate(List<String> load, boolean tapped, Cores cores) throws IOException {
    String topic = tapped ? Trial.INPUT : UNTAPPED;
    options.producers.tapped = tapped;
    List<String> command = options.producers.applyTo(load, TOPICS.namespace(), folder);
    command.add("--topic=" + topic);
    Map<String, String> environment = options.producers.environment(workload);
    Child generator = Child.start(cores.pin(command), environment, folder.resolve(topic + ".log"));
    processes.add(generator);
    return generator;
  }

  private void swapUntil(long untilMs, Child... generators)
      throws IOException, InterruptedException {
    for (long nowMs; (nowMs = System.currentTimeMillis()) < untilMs; ) {
      long turn = nowMs / SWAP_EVERY_MS;
      // Each is the first to move in every other turn, and shares its new cores for a moment.
      for (int seat = 0; seat < 2; seat++) {
        seats.get(seat).confine(generators[(int) ((turn + seat) % 2)].pid());
      }
      for (Child process : processes) {
        if (!process.isAlive()) {
          throw new SetupException("A process ended too soon. " + process.lastLines(1));
        }
      }
      long nextMs = Math.min(untilMs, (turn + 1) * SWAP_EVERY_MS);
      Thread.sleep(Math.max(0, nextMs - System.currentTimeMillis()));
    }
  }

  private Reading read(LocalKafka kafka, Child tapped, Child stock) throws IOException {
    Matcher port = NODE_PORT.matcher(processes.get(0).output());
    if (!port.find()) {
      throw new SetupException("The node is still starting. Lengthen --warm-up.");
    }
    return new Reading(
        System.currentTimeMillis(),
        Upstream.read(tapped.pid(), kafka.broker(0)),
        Upstream.read(stock.pid(), kafka.broker(0)),
        Metrics.scrape(Integer.parseInt(port.group(1))));
  }

  /** A producer that is behind makes larger batches, and so looks cheaper than it is. */
  private double sent(LocalKafka kafka, String topic, Reading from, Reading to) {
    long sent = workload.topic(topic).eventsBetween(kafka.settings(), from.timeMs(), to.timeMs());
    double due = workload.peakRate() * (double) (to.timeMs() - from.timeMs()) / 1000;
    if (Math.abs((double) sent / due - 1) > MOST_OFF_SCHEDULE) {
      throw new SetupException(
          "Topic %s took %,d events where %,.0f were due. Lower --scale, or lengthen --warm-up."
              .formatted(topic, sent, due));
    }
    return (double) sent;
  }

  private static double rise(String metric, Reading from, Reading to) {
    return to.node().getOrDefault(metric, Double.NaN)
        - from.node().getOrDefault(metric, Double.NaN);
  }
}
