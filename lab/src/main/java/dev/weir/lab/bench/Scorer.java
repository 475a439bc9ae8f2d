package dev.weir.lab.bench;

import static dev.weir.lab.bench.Schedule.DEADLINE_MS;
import static dev.weir.lab.bench.Schedule.WINDOW_MS;

import dev.weir.core.job.Job;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.lab.Part;
import dev.weir.lab.verify.Verifier;
import dev.weir.lab.verify.audit.Audit;
import dev.weir.lab.verify.truth.Census;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Turns a finished trial into a measurement of each contender. */
final class Scorer {

  private final Job job = JobFile.parse(JobFile.defaultText());
  private final KafkaSettings kafka;
  private final Workload workload;
  private final Schedule schedule;

  Scorer(KafkaSettings kafka, Workload workload, Schedule schedule) {
    this.kafka = kafka;
    this.workload = workload;
    this.schedule = schedule;
  }

  /** Compares a contender's results with the truth. */
  interface Auditor {
    Audited audit(Entrant entrant) throws InterruptedException;
  }

  /** Reads the input once for all contenders, and gives the means to verify each against it. */
  Auditor readLog(List<Entrant> entrants) throws InterruptedException {
    int threads = Runtime.getRuntime().availableProcessors();
    Census census = verifier(entrants.get(0)).census(Part.WHOLE, List.of(), threads);
    return entrant -> Audited.of(verifier(entrant).audit(List.of(census)));
  }

  /** Each is audited before its {@code rerun}, which may delete its results. */
  List<Measurement> measure(List<Entrant> entrants, Auditor auditor, Function<Entrant, Rerun> rerun)
      throws InterruptedException {
    long burstEvents =
        workload
            .topic(Trial.INPUT)
            .eventsBetween(kafka, schedule.burstStartMs(), schedule.burstEndMs());
    List<Measurement> measurements = new ArrayList<>();
    for (Entrant entrant : entrants) {
      Audited audited = auditor.audit(entrant);
      measurements.add(score(entrant, audited, burstEvents, rerun.apply(entrant)));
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

  private Measurement score(Entrant entrant, Audited audited, long burstEvents, Rerun rerun) {
    List<Audited.Window> burst =
        audited.windows().stream()
            .filter(w -> w.startMs() >= schedule.firstBurstWindowMs())
            .toList();
    // The verifier goes by the commit's stamp. A good answer must also have reached the client.
    List<Audited.Window> onTime =
        burst.stream().filter(w -> delayMs(entrant, w) <= DEADLINE_MS).toList();
    List<Audited.Window> published = burst.stream().filter(Audited.Window::published).toList();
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
        sum(onTime, Audited.Window::goodGroups) / sum(burst, Audited.Window::groups),
        sum(onTime, Audited.Window::goodSpend) / sum(burst, Audited.Window::spend),
        sum(published, Audited.Window::eventsDecoded) / sum(published, Audited.Window::events),
        Spread.of(published, Audited.Window::medianArm).median(),
        burst.stream().map(Audited.Window::bounds).toList(),
        inBurst.bytesRead(),
        burst.stream().map(window -> delayMs(entrant, window)).sorted().toList(),
        burst.size() - published.size(),
        audited.violations(),
        rerun);
  }

  private long delayMs(Entrant entrant, Audited.Window window) {
    long arrivedMs = entrant.arrivals().of(window.startMs()).orElse(schedule.giveUpMs());
    return arrivedMs - window.startMs() - WINDOW_MS;
  }

  private static double sum(List<Audited.Window> windows, ToDoubleFunction<Audited.Window> value) {
    return windows.stream().mapToDouble(value).sum();
  }
}
