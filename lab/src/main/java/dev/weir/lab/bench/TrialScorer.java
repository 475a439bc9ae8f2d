package dev.weir.lab.bench;

import static dev.weir.lab.bench.TrialSchedule.DEADLINE_MS;
import static dev.weir.lab.bench.TrialSchedule.WINDOW_MS;

import dev.weir.core.job.Job;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.common.Quantiles;
import dev.weir.tools.common.WorkShare;
import dev.weir.tools.traffic.Example;
import dev.weir.tools.verify.Verifier;
import dev.weir.tools.verify.audit.Audit;
import dev.weir.tools.verify.audit.ContractBreach;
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
    AuditedResults audit(ContenderProcesses entrant) throws InterruptedException;
  }

  /** Reads the input once for all contenders, and gives the means to verify each against it. */
  Auditor readLog(List<ContenderProcesses> entrants) throws InterruptedException {
    int threads = Runtime.getRuntime().availableProcessors();
    InputCensus census = verifier(entrants.get(0)).census(WorkShare.WHOLE, List.of(), threads);
    return entrant -> AuditedResults.of(verifier(entrant).audit(List.of(census)), excused(entrant));
  }

  /** Flink's SQL for the other examples counts no events, so only its answers are checked. */
  private Set<ContractBreach> excused(ContenderProcesses entrant) {
    boolean countsNone =
        entrant.contender().engine().isFlink() && workload.example() != Example.PACING;
    return countsNone ? Set.of(ContractBreach.EVENT_COUNT) : Set.of();
  }

  /** Each is audited before its {@code rerun}, which may delete its results. */
  List<ContenderMeasurement> measure(
      List<ContenderProcesses> entrants,
      Auditor auditor,
      Function<ContenderProcesses, ReplayOutcome> rerun)
      throws InterruptedException {
    long burstEvents =
        workload.topic().eventsBetween(kafka, schedule.burstStartMs(), schedule.burstEndMs());
    List<ContenderMeasurement> measurements = new ArrayList<>();
    for (ContenderProcesses entrant : entrants) {
      AuditedResults audited = auditor.audit(entrant);
      measurements.add(score(entrant, audited, burstEvents, rerun.apply(entrant)));
    }
    return measurements;
  }

  private Verifier verifier(ContenderProcesses entrant) {
    return new Verifier(
        kafka,
        job,
        new Verifier.Options(
            Optional.of(entrant.topics().results()),
            OptionalLong.of(schedule.firstWindowMs()),
            OptionalLong.of(schedule.burstEndMs() + schedule.latenessMs()),
            Audit.Scope.EVERYTHING,
            Duration.ZERO));
  }

  private ContenderMeasurement score(
      ContenderProcesses entrant, AuditedResults audited, long burstEvents, ReplayOutcome rerun) {
    List<AuditedResults.Window> burst =
        audited.windows().stream()
            .filter(w -> w.startMs() >= schedule.firstBurstWindowMs())
            .toList();
    // The verifier goes by the commit's stamp. A good answer must also have reached the client.
    List<AuditedResults.Window> onTime =
        burst.stream().filter(w -> delayMs(entrant, w) <= DEADLINE_MS).toList();
    List<AuditedResults.Window> published =
        burst.stream().filter(AuditedResults.Window::published).toList();
    long startMs = schedule.burstStartMs();
    long endMs = schedule.burstEndMs();
    OptionalLong finishedMs = entrant.arrivals().of(endMs - WINDOW_MS);
    CpuTime inBurst = entrant.cpu(startMs, endMs);
    Contender contender = entrant.contender();
    return new ContenderMeasurement(
        contender.name(),
        contender.engine(),
        workload.seed(),
        contender.cpus(),
        entrant.isHeldToBudget(),
        entrant.cpu(startMs - WINDOW_MS, startMs).seconds() * 1000 / WINDOW_MS,
        inBurst.seconds() * 1000 / (endMs - startMs),
        burstEvents,
        finishedMs.isPresent()
            ? entrant.cpu(startMs, finishedMs.getAsLong()).seconds()
            : Double.NaN,
        inBurst.compilerSeconds() / inBurst.seconds(),
        sum(onTime, AuditedResults.Window::goodGroups) / sum(burst, AuditedResults.Window::groups),
        sum(onTime, AuditedResults.Window::goodSpend) / sum(burst, AuditedResults.Window::spend),
        sum(published, AuditedResults.Window::eventsDecoded)
            / sum(published, AuditedResults.Window::events),
        Quantiles.of(published, AuditedResults.Window::medianArm).median(),
        burst.stream().map(AuditedResults.Window::bounds).toList(),
        inBurst.bytesRead(),
        burst.stream().map(window -> delayMs(entrant, window)).sorted().toList(),
        burst.size() - published.size(),
        audited.violations(),
        rerun);
  }

  private long delayMs(ContenderProcesses entrant, AuditedResults.Window window) {
    long arrivedMs = entrant.arrivals().of(window.startMs()).orElse(schedule.giveUpMs());
    return arrivedMs - window.startMs() - WINDOW_MS - schedule.latenessMs();
  }

  private static double sum(
      List<AuditedResults.Window> windows, ToDoubleFunction<AuditedResults.Window> value) {
    return windows.stream().mapToDouble(value).sum();
  }
}
