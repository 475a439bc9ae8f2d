package dev.weir.lab.bench;

import static dev.weir.lab.bench.Schedule.DEADLINE_MS;
import static dev.weir.lab.bench.Schedule.WINDOW_MS;

import dev.weir.core.job.Job;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.lab.Part;
import dev.weir.lab.verify.Verifier;
import dev.weir.lab.verify.audit.Audit;
import dev.weir.lab.verify.audit.Report;
import dev.weir.lab.verify.truth.Census;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Verifies a finished trial, reading its input once for all contenders, and scores each. */
final class Judge {

  private final Job job = JobFile.parse(JobFile.defaultText());
  private final KafkaSettings kafka;
  private final Workload workload;
  private final Schedule schedule;

  Judge(KafkaSettings kafka, Workload workload, Schedule schedule) {
    this.kafka = kafka;
    this.workload = workload;
    this.schedule = schedule;
  }

  /** Each is audited before its {@code rerun}, which may delete its results. */
  List<Measurement> measure(List<Entrant> entrants, Function<Entrant, Rerun> rerun)
      throws InterruptedException {
    int threads = Runtime.getRuntime().availableProcessors();
    Census census = verifier(entrants.get(0)).census(Part.WHOLE, List.of(), threads);
    long burstEvents =
        workload
            .topic(Trial.INPUT)
            .eventsBetween(kafka, schedule.burstStartMs(), schedule.burstEndMs());
    List<Measurement> measurements = new ArrayList<>();
    for (Entrant entrant : entrants) {
      Report report = verifier(entrant).audit(List.of(census));
      measurements.add(score(entrant, report, burstEvents, rerun.apply(entrant)));
    }
    return measurements;
  }

  private Verifier verifier(Entrant entrant) {
    return new Verifier(
        kafka,
        job,
        new Verifier.Options(
            Optional.of(entrant.topics().results()),
            OptionalLong.of(schedule.firstWindowMs()),
            OptionalLong.of(schedule.burstEndMs()),
            Audit.Scope.EVERYTHING,
            Duration.ZERO));
  }

  private Measurement score(Entrant entrant, Report report, long burstEvents, Rerun rerun) {
    List<Report.Window> burst =
        report.windows().stream()
            .filter(w -> w.windowStart() >= schedule.firstBurstWindowMs())
            .toList();
    // The verifier goes by the commit's stamp. A good answer must also have reached the client.
    List<Report.Window> onTime =
        burst.stream().filter(w -> delayMs(entrant, w) <= DEADLINE_MS).toList();
    List<Report.Window> published = burst.stream().filter(w -> w.delayMs() != null).toList();
    long startMs = schedule.burstStartMs();
    long endMs = schedule.burstEndMs();
    OptionalLong finishedMs = entrant.arrivals().of(endMs - WINDOW_MS);
    CpuTime inBurst = entrant.cpu(startMs, endMs);
    Contender contender = entrant.contender();
    return new Measurement(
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
        sum(onTime, Report.Window::goodGroups) / sum(burst, Report.Window::groups),
        sum(onTime, Report.Window::goodSpend) / sum(burst, Report.Window::spend),
        sum(published, Report.Window::eventsDecoded) / sum(published, Report.Window::events),
        Spread.of(published, w -> w.medianArm() == null ? Double.POSITIVE_INFINITY : w.medianArm())
            .median(),
        burst.stream().map(Judge::bounds).toList(),
        inBurst.bytesRead(),
        burst.stream().map(window -> delayMs(entrant, window)).sorted().toList(),
        burst.size() - published.size(),
        report.violations(),
        rerun);
  }

  private static Measurement.Bounds bounds(Report.Window window) {
    return new Measurement.Bounds(
        Objects.requireNonNullElse(window.medianArms().get("spend"), Double.POSITIVE_INFINITY),
        Objects.requireNonNullElse(window.medianArms().get("ctr"), Double.POSITIVE_INFINITY),
        window.spendWithinTarget(),
        window.reasons().contains("missing_input"));
  }

  private long delayMs(Entrant entrant, Report.Window window) {
    long arrivedMs = entrant.arrivals().of(window.windowStart()).orElse(schedule.giveUpMs());
    return arrivedMs - window.windowStart() - WINDOW_MS;
  }

  private static double sum(List<Report.Window> windows, ToDoubleFunction<Report.Window> value) {
    return windows.stream().mapToDouble(value).sum();
  }
}
