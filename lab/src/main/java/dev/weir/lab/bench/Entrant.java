package dev.weir.lab.bench;

import dev.weir.cli.local.Child;
import dev.weir.engine.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A contender's running processes, and what is seen of them from outside. One thread owns it. */
final class Entrant implements AutoCloseable {

  private final Contender contender;
  private final List<Child> processes;
  private final String results;
  private final Arrivals arrivals;
  private final List<CpuQuota> quotas = new ArrayList<>();
  private final NavigableMap<Long, Double> cpuSecondsAt = new TreeMap<>();

  Entrant(Contender contender, List<Child> processes, KafkaSettings kafka, String results) {
    this.contender = contender;
    this.processes = processes;
    this.results = results;
    this.arrivals = new Arrivals(kafka, results);
  }

  Contender contender() {
    return contender;
  }

  String results() {
    return results;
  }

  Arrivals arrivals() {
    return arrivals;
  }

  boolean isAlive() {
    return processes.stream().allMatch(Child::isAlive);
  }

  /** Pinning already holds it to whole cores; anything finer needs a quota. */
  void imposeQuota() {
    if (needsQuota()) {
      double each = contender.cpus() / processes.size();
      processes.forEach(process -> CpuQuota.impose(process.pid(), each).ifPresent(quotas::add));
    }
  }

  /** Whether the kernel holds it to its budget, and not merely to the next whole core. */
  boolean isHeldToBudget() {
    return !needsQuota() || quotas.size() == processes.size();
  }

  /** Notes the user and system time of all its threads, as /proc has it. */
  void readCpu(long nowMs) {
    Duration total = Duration.ZERO;
    for (Child process : processes) {
      var used = ProcessHandle.of(process.pid()).flatMap(found -> found.info().totalCpuDuration());
      if (used.isEmpty()) {
        return;
      }
      total = total.plus(used.get());
    }
    cpuSecondsAt.put(nowMs, total.toMillis() / 1000.0);
  }

  /** The CPU used between two times, rounded outward to the nearest readings. */
  double cpuSeconds(long fromMs, long toMs) {
    var from = cpuSecondsAt.floorEntry(fromMs);
    var to = cpuSecondsAt.ceilingEntry(toMs);
    return from == null || to == null ? Double.NaN : to.getValue() - from.getValue();
  }

  /** Stops it politely, so that a profiler can write its recording. */
  @Override
  public void close() {
    arrivals.close();
    processes.forEach(process -> process.stop(Duration.ofSeconds(5)));
    quotas.forEach(CpuQuota::close);
  }

  private boolean needsQuota() {
    return contender.cpus() < contender.cores();
  }
}
