package dev.weir.lab.bench;

import static dev.weir.lab.bench.TrialSchedule.WINDOW_MS;

import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.firehose.ResultJudge;
import dev.weir.lab.firehose.WindowReport;
import dev.weir.tools.traffic.ExampleJob;
import java.util.ArrayList;
import java.util.List;

/** Collects a trial's results while a pump runs, and compares them with its truth afterwards. */
final class FirehoseAudit implements AutoCloseable {

  private static final long POLL_MS = 200;

  private final ResultJudge judge;
  private final List<WindowReport> reports = new ArrayList<>();

  /** Make it before the load starts. */
  FirehoseAudit(KafkaSettings kafka, List<ContenderProcesses> contenders) {
    List<String> jobs =
        contenders.stream().map(processes -> processes.topics().namespace()).toList();
    judge = new ResultJudge(kafka, ExampleJob.PACING.topic(), jobs, /* pumps= */ 1);
  }

  /** Waits for the burst's last window to be judged, and checks that the pump did its part. */
  void finish(TrialSchedule schedule) throws InterruptedException, BurstTrial.Spoiled {
    long giveUpMs =
        Math.max(System.currentTimeMillis(), schedule.burstEndMs()) + 2 * ResultJudge.PATIENCE_MS;
    while (reports.stream().noneMatch(report -> report.endMs() >= schedule.burstEndMs())) {
      if (System.currentTimeMillis() > giveUpMs) {
        throw new BurstTrial.Spoiled("The pump did not say what it had sent.");
      }
      Thread.sleep(POLL_MS);
      reports.addAll(judge.poll());
    }
    reports.removeIf(
        report ->
            report.endMs() < schedule.firstWindowMs() + WINDOW_MS
                || report.endMs() > schedule.burstEndMs());
    for (WindowReport report : reports) {
      if (report.endMs() > schedule.burstStartMs()
          && (report.unsure() || report.behindMs() > Workload.LAG_MS)) {
        throw new BurstTrial.Spoiled(
            report.unsure()
                ? "A send failed."
                : "The pump fell " + report.behindMs() + " ms behind.");
      }
    }
  }

  AuditedResults of(ContenderProcesses processes) {
    String job = processes.topics().namespace();
    return AuditedResults.of(
        reports.stream().filter(report -> report.job().equals(job)).toList(), judge.strays(job));
  }

  @Override
  public void close() {
    judge.close();
  }
}
