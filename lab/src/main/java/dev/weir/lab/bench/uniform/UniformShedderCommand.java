package dev.weir.lab.bench.uniform;

import dev.weir.cli.KafkaOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir bench uniform}. */
@Command(
    name = "uniform",
    description = "Run the pacing job with uniform shedding, on one thread, for comparison.")
public final class UniformShedderCommand implements Callable<Integer> {

  @Mixin private KafkaOptions kafka;

  @Option(names = "--results", required = true, paramLabel = "TOPIC")
  private String results;

  @Override
  public Integer call() throws InterruptedException {
    new UniformShedder(kafka.connect(), results).run();
    return 0;
  }
}
