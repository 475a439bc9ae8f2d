package dev.weir.lab.faults;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.tools.common.WorkShare;
import dev.weir.tools.generate.AckedRange;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.WindowRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** Runs {@code generate}, and takes the truth from the log as {@code verify} does. */
final class GeneratorLoadSource implements LoadSourceWithTruth {

  /** Enough to keep up with a burst, and few enough to leave the cluster its CPU. */
  private static final int THREADS = 3;

  private final KafkaSettings kafka;
  private final FaultTrial.Plan plan;
  private final Path ackFile;
  private final Set<AckedRange> checked = new HashSet<>();
  private ChildProcess generator;

  GeneratorLoadSource(KafkaSettings kafka, FaultTrial.Plan plan) {
    this.kafka = kafka;
    this.plan = plan;
    ackFile = plan.rig().folder().resolve("acks.txt");
  }

  @Override
  public void start() {
    List<String> command =
        InstallDirectory.weir("generate", "--bootstrap", kafka.bootstrap(), "--acks", ackFile);
    // It must outlast any outage, and then sends all that fell due.
    command.addAll(List.of("--topic", plan.job().topic(), "--max-lag", "600"));
    command.addAll(plan.trafficOptions());
    generator = ChildProcess.start(command, plan.rig().folder().resolve("generate.log"));
    if (!Wait.until(FaultTrial.START_PATIENCE, () -> generator.output().contains("\"start\""))) {
      throw new IllegalStateException("The generator did not start:\n" + generator.lastLines(10));
    }
  }

  @Override
  public List<String> stop() {
    List<String> trouble =
        generator.isAlive()
            ? List.of()
            : List.of("The generator stopped early:\n" + generator.lastLines(5));
    generator.stop(Duration.ofSeconds(30));
    return trouble;
  }

  @Override
  public InputCensus count(WindowRange span, boolean isLast) throws InterruptedException {
    String topic = plan.job().topic();
    Map<TopicPartition, Long> ends = RollingVerifier.offsetsAt(kafka, topic, span.toMs());
    List<AckedRange> due =
        AckedRange.read(ackFile).stream()
            .filter(range -> !checked.contains(range))
            .filter(r -> isLast || r.start() < ends.get(new TopicPartition(topic, r.partition())))
            .toList();
    InputCensus census =
        RollingVerifier.verifier(kafka, plan.job(), span).census(WorkShare.WHOLE, due, THREADS);
    if (census.intactFromMs() > span.fromMs()) {
      throw new AssertionError("Input was deleted before it was counted, at " + span.fromMs());
    }
    checked.addAll(due);
    return census;
  }

  @Override
  public long uncheckedFrom(int partition) {
    return firstGap(checked, partition);
  }

  /** An acknowledgement can be heard long after those of later offsets, so a gap may yet fill. */
  static long firstGap(Set<AckedRange> ranges, int partition) {
    List<AckedRange> inOrder =
        ranges.stream()
            .filter(range -> range.partition() == partition)
            .sorted(Comparator.comparingLong(AckedRange::start))
            .toList();
    long end = 0;
    for (AckedRange range : inOrder) {
      end = range.start() <= end ? Math.max(end, range.end()) : end;
    }
    return end;
  }
}
