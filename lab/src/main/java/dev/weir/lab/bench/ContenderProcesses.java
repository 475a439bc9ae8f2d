package dev.weir.lab.bench;

import dev.weir.cli.local.ChildProcess;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A contender's running processes, and what is seen of them from outside. One thread owns it. */
final class ContenderProcesses implements AutoCloseable {

  private final Contender contender;
  private final CoreSet cores;
  private final List<ChildProcess> processes;
  private final TopicNames topics;
  private final ResultArrivals arrivals;
  private final List<CpuQuota> quotas = new ArrayList<>();
  private final List<CpuTime.Meter> meters = new ArrayList<>();
  private final NavigableMap<Long, CpuTime> readings = new TreeMap<>();
  private boolean needsQuota;

  ContenderProcesses(
      Contender contender,
      CoreSet cores,
      List<ChildProcess> processes,
      KafkaSettings kafka,
      TopicNames topics) {
    this.contender = contender;
    this.cores = cores;
    this.processes = processes;
    this.topics = topics;
    this.arrivals = new ResultArrivals(kafka, topics.results());
  }

  Contender contender() {
    return contender;
  }

  TopicNames topics() {
    return topics;
  }

  ResultArrivals arrivals() {
    return arrivals;
  }

  boolean isAlive() {
    return processes.stream().allMatch(ChildProcess::isAlive);
  }

  /** Gives each process whole cores of its own, or else a quota, and starts metering. */
  void confine(BenchOptions options) throws IOException, InterruptedException {
    needsQuota = !options.givesWholeCores(contender, processes.size());
    for (ChildProcess process : processes) {
      int number = processes.indexOf(process);
      int each = cores.count() / processes.size();
      (needsQuota ? cores : cores.skip(number * each).first(each)).confine(process.pid());
      if (needsQuota) {
        double share = options.shareOf(number, processes.size());
        CpuQuota.impose(process.pid(), contender.cpus() * share).ifPresent(quotas::add);
      }
      meters.add(new CpuTime.Meter(process.pid()));
    }
  }

  /** Whether the kernel holds it to its budget, and not merely to the next whole core. */
  boolean isHeldToBudget() {
    return !needsQuota || quotas.size() == processes.size();
  }

  void readCpu(long nowMs) {
    readings.put(
        nowMs, meters.stream().map(CpuTime.Meter::read).reduce(CpuTime.ZERO, CpuTime::plus));
  }

  /** The CPU used between two times, rounded outward to the nearest readings. */
  CpuTime cpu(long fromMs, long toMs) {
    var from = readings.floorEntry(fromMs);
    var to = readings.ceilingEntry(toMs);
    return from == null || to == null ? CpuTime.UNKNOWN : to.getValue().minus(from.getValue());
  }

  /** Stops it politely, so that a profiler can write its recording. */
  @Override
  public void close() {
    arrivals.close();
    processes.forEach(process -> process.stop(Duration.ofSeconds(5)));
    quotas.forEach(CpuQuota::close);
  }
}
