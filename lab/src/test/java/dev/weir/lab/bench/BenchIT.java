package dev.weir.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@EnabledOnOs(OS.LINUX)
class BenchIT {

  @Test
  void aTrialMetersVerifiesAndReplaysARealNode(@TempDir Path folder) throws Exception {
    BenchOptions options =
        CommandLine.populateCommand(
            new BenchOptions(),
            "--warm-up=5",
            "--rehearsal=0",
            "--burst=15",
            "--replay",
            "--work-dir=" + folder);
    options.defaultScale(0.0005);
    StringWriter output = new StringWriter();

    ContenderMeasurement weir =
        new BenchTrialScheduler(options, new PrintWriter(output))
            .measure("Test", List.of(Contender.parse("weir:1")), options.workload(0, 5))
            .get(0);

    assertThat(weir.violations()).as(output.toString()).isEmpty();
    assertThat(weir.burstEvents()).isCloseTo(15 * 5 * 4000, withinPercentage(25));
    assertThat(weir.cpuSeconds()).isPositive();
    assertThat(weir.decodedShare()).isPositive();
    assertThat(weir.delaysMs()).hasSize(2).allMatch(delay -> delay > 0);
    assertThat(weir.rerun().records()).isPositive();
    assertThat(weir.rerun().identical()).isTrue();
  }
}
