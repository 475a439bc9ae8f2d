package dev.weir.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.faults.judge.FaultRunObservations;
import dev.weir.lab.faults.judge.InjectedFault;
import dev.weir.lab.faults.model.FaultKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultsIT {

  /** Nine cold JVMs must share what may be two cores. */
  private static final Map<String, String> QUICK_START =
      Map.of("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");

  @Test
  void everyPromiseHoldsWhileThePublisherAndTheControllerFail(@TempDir Path folder)
      throws IOException {
    List<String> command =
        InstallDirectory.weir("faults", "--profile", "short", "--duration", 0, "--dir", folder);
    command.addAll(List.of("--scale", "0.0005", "--partitions", "6", "--cpus", "0.05"));

    try (ChildProcess run =
        ChildProcess.start(command, QUICK_START, folder.resolve("faults.log"))) {
      assertThat(run.awaitExit(Duration.ofMinutes(12))).as(run.output()).isZero();
    }

    FaultRunObservations runLog =
        JsonRecords.read(
            Files.readAllBytes(folder.resolve("logbook.json")), FaultRunObservations.class);
    assertThat(runLog.strikes())
        .extracting(InjectedFault::fault)
        .containsExactlyInAnyOrder(
            FaultKind.KILL,
            FaultKind.KILL,
            FaultKind.FREEZE,
            FaultKind.REPEATED_PARTIALS,
            FaultKind.CORRUPT_PARTIALS);
    assertThat(runLog.windows()).anyMatch(w -> w.eventsDecoded() < w.events());
  }
}
