package dev.weir.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code weir bench tap}: what taps save the nodes, and what they cost producers and the broker.
 */
@Command(
    name = "tap",
    description =
        "Alternate Weir with taps and another system without, on the same stock producers.")
final class TapBench implements Callable<Integer> {

  /** One side of one run. */
  private record Side(Measurement nodes, Upstream upstream) {
    double nodesNs() {
      return perEventNs(nodes.cpuSeconds());
    }

    double producerNs() {
      return perEventNs(upstream.producerSeconds());
    }

    double brokerNs() {
      return perEventNs(upstream.brokerSeconds());
    }

    private double perEventNs(double seconds) {
      return 1e9 * seconds / (double) nodes.burstEvents();
    }
  }

  private record Run(Side with, Side without) {
    /** A saving, which comes of fetching less, is not credited. */
    double addedNs() {
      return Math.max(0, with.producerNs() - without.producerNs())
          + Math.max(0, with.brokerNs() - without.brokerNs());
    }

    double ratio(double chargedNs) {
      return with.nodes().qualifies() ? without.nodesNs() / (with.nodesNs() + chargedNs) : 0;
    }
  }

  @Spec private CommandSpec spec;
  @Mixin private BenchOptions options;

  @Option(names = "--cpus", paramLabel = "N", description = "For Weir with taps. Default: 0.6.")
  private double cpus = 0.6;

  @Option(
      names = "--against",
      paramLabel = "SYSTEM",
      converter = Contender.Converter.class,
      defaultValue = "flink",
      description = "As in capacity's --systems. Default: flink.")
  private Contender against;

  @Option(names = "--runs", paramLabel = "N", description = "Default: 3.")
  private int runs = 3;

  @Option(names = "--burst-factor", paramLabel = "TIMES", description = "Default: 5.")
  private double factor = 5;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    options.defaultScale(0.05);
    options.producers.stock = true;
    Bench bench = new Bench(options, out);
    List<Contender> both = List.of(Contender.parse("weir:" + cpus), against);
    both = bench.prepare(both, options.workload(-1, factor));
    List<Run> all = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      all.add(new Run(side(bench, both.get(0), true, run), side(bench, both.get(1), false, run)));
    }
    report(all, out);
    return all.stream().allMatch(run -> run.with().nodes().qualifies()) ? 0 : 1;
  }

  private Side side(Bench bench, Contender contender, boolean tapped, int run)
      throws IOException, InterruptedException {
    options.producers.tapped = tapped;
    String title = "Run " + (run + 1) + (tapped ? ", with taps" : ", without");
    Measurement nodes =
        bench.measure(title, List.of(contender), options.workload(run, factor)).get(0);
    return new Side(nodes, bench.lastUpstream());
  }

  private void report(List<Run> all, PrintWriter out) {
    out.printf("%n%-52s each run%n", "In the burst");
    line(out, all, "nodes with taps, ns an event", run -> run.with().nodesNs());
    line(out, all, against.name() + " without, ns an event", run -> run.without().nodesNs());
    line(out, all, "producers with taps, ns an event", run -> run.with().producerNs());
    line(out, all, "producers without, ns an event", run -> run.without().producerNs());
    line(out, all, "broker with taps, ns an event", run -> run.with().brokerNs());
    line(out, all, "broker without, ns an event", run -> run.without().brokerNs());
    line(out, all, "good capacity, times " + against.name() + "'s", run -> run.ratio(0));
    line(out, all, "  with added producer and broker CPU charged", run -> run.ratio(run.addedNs()));
    line(
        out,
        all,
        "growth in producer CPU, %",
        run -> 100 * (run.with().producerNs() / run.without().producerNs() - 1));
    line(
        out, all, "growth in the log's bytes, %", run -> 100 * run.with().upstream().digestShare());
    line(
        out,
        all,
        "nodes' CPU, times that at normal load",
        run -> run.with().nodes().burstCpus() / run.with().nodes().normalCpus());
  }

  private static void line(
      PrintWriter out, List<Run> all, String name, ToDoubleFunction<Run> figure) {
    out.printf("%-52s", name);
    all.forEach(run -> out.printf(Locale.ROOT, " %8.1f", figure.applyAsDouble(run)));
    out.println();
  }
}
