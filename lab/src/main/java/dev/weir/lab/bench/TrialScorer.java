package dev.weir.lab.bench;

import static dev.weir.lab.bench.TrialSchedule.DEADLINE_MS;
import static dev.weir.lab.bench.TrialSchedule.WINDOW_MS;

import dev.weir.core.job.Job;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.common.Quantiles;
import dev.weir.tools.common.WorkShare;
import dev.weir.tools.traffic.ExampleJob;
import dev.weir.tools.verify.Verifier;
import dev.weir.tools.verify.audit.Audit;
import dev.weir.tools.verify.audit.ContractBreachKind;
import dev.weir.tools.verify.truth.InputCensus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Turns a finished trial into a measurement of each contender. */
final class TrialScorer {

  private final Job job;
  private final KafkaSettings kafka;
  private final Workload workload;
  private final TrialSchedule schedule;

  TrialScorer(KafkaSettings kafka, Workload workload, TrialSchedule schedule) {
    job = workload.job();
    this.kafka = kafka;
    this.workload = workload;
    this.schedule = schedule;
  }

  /** Compares a contender's results with the truth. */
  interface Auditor {
    AuditedResults audit(ContenderProcesses processes) throws InterruptedException;
  }

  /** Reads the input once for all contenders, and gives the means to verify each against it. */
  Auditor readLog(List<ContenderProcesses> contenders) throws InterruptedException {
    int threads = Runtime.getRuntime().availableProcessors();
    InputCensus census = verifier(contenders.get(0)).census(WorkShare.WHOLE, List.of(), threads);
    return processes ->
        AuditedResults.of(verifier(processes).audit(List.of(census)), excused(processes));
  }

  /** Flink's SQL for the other examples counts no events, so only its answers are checked. */
  private Set<ContractBreachKind> excused(ContenderProcesses processes) {
    boolean countsNone =
        processes.contender().engine().isFlink() && workload.example() != ExampleJob.PACING;
    return countsNone ? Set.of(ContractBreachKind.EVENT_COUNT) : Set.of();
  }

  /** Each is audited before its {@code rerun}, which may delete its results. */
  List<ContenderMeasurement> measure(
      List<ContenderProcesses> contenders,
      Auditor auditor,
      Function<ContenderProcesses, ReplayComparison> rerun)
      throws InterruptedException {
    long burstEvents =
        workload.topic().eventsBetween(kafka, schedule.burstStartMs(), schedule.burstEndMs());
    List<ContenderMeasurement> measurements = new ArrayList<>();
    for (ContenderProcesses processes : contenders) {
      AuditedResults audited = auditor.audit(processes);
      measurements.add(score(processes, audited, burstEvents, rerun.apply(processes)));
    }
    return measurements;
  }

  private Verifier verifier(ContenderProcesses processes) {
    return new Verifier(
        kafka,
        job,
        new Verifier.Options(
            Optional.of(processes.topics().results()),
            OptionalLong.of(schedule.firstWindowMs()),
            OptionalLong.of(schedule.burstEndMs() + schedule.latenessMs()),
            Audit.Scope.EVERYTHING,
            Duration.ZERO));
  }

  private ContenderMeasurement score(
      ContenderProcesses processes,
      AuditedResults audited,
      long burstEvents,
      ReplayComparison rerun) {
    List<AuditedResults.Window> burst =
        audited.windows().stream()
            .filter(w -> w.startMs() >= schedule.firstBurstWindowMs())
            .toList();
    // The verifier goes by the commit's stamp. A good answer must also have reached the client.
    List<AuditedResults.Window> onTime =
        burst.stream().filter(w -> delayMs(processes, w) <= DEADLINE_MS).toList();
    List<AuditedResults.Window> published =
        burst.stream().filter(AuditedResults.Window::published).toList();
    long startMs = schedule.burstStartMs();
    long endMs = schedule.burstEndMs();
    OptionalLong finishedMs = processes.arrivals().of(endMs - WINDOW_MS);
    CpuTime inBurst = processes.cpu(startMs, endMs);
    Contender contender = processes.contender();
    return new ContenderMeasurement(
        contender.name(),
        contender.engine(),
        workload.seed(),
        contender.cpus(),
        processes.isHeldToBudget(),
        processes.cpu(startMs - WINDOW_MS, startMs).seconds() * 1000 / WINDOW_MS,
        inBurst.seconds() * 1000 / (endMs - startMs),
        burstEvents,
        finishedMs.isPresent()
            ? processes.cpu(startMs, finishedMs.getAsLong()).seconds()
            : Double.NaN,
        inBurst.compilerSeconds() / inBurst.seconds(),
        sum(onTime, AuditedResults.Window::goodGroups) / sum(burst, AuditedResults.Window::groups),
        sum(onTime, AuditedResults.Window::goodSpend) / sum(burst, AuditedResults.Window::spend),
        sum(published, AuditedResults.Window::eventsDecoded)
            / sum(published, AuditedResults.Window::events),
        Quantiles.of(published, AuditedResults.Window::medianArm).median(),
        burst.stream().map(AuditedResults.Window::bounds).toList(),
        inBurst.bytesRead(),
        burst.stream().map(window -> delayMs(processes, window)).sorted().toList(),
        burst.size() - published.size(),
        audited.violations(),
        rerun);
  }

  private long delayMs(ContenderProcesses processes, AuditedResults.Window window) {
    long arrivedMs = processes.arrivals().of(window.startMs()).orElse(schedule.giveUpMs());
    return arrivedMs - window.startMs() - WINDOW_MS - schedule.latenessMs();
  }

  private static double sum(
      List<AuditedResults.Window> windows, ToDoubleFunction<AuditedResults.Window> value) {
    return windows.stream().mapToDouble(value).sum();
  }
}
