package dev.weir.lab.bench;

import dev.weir.cli.local.BrokerProcess;
import java.util.Locale;

/** What producers and the broker have spent. */
record ProducerAndBrokerCpu(double producerSeconds, double brokerSeconds) {

  /** The totals so far. The JIT is left out, as the measured generator is only a minute old. */
  static ProducerAndBrokerCpu read(long generatorPid, BrokerProcess broker) {
    return new ProducerAndBrokerCpu(seconds(generatorPid), seconds(broker.pid()));
  }

  ProducerAndBrokerCpu minus(ProducerAndBrokerCpu earlier) {
    return new ProducerAndBrokerCpu(
        producerSeconds - earlier.producerSeconds, brokerSeconds - earlier.brokerSeconds);
  }

  String describe(long events) {
    return String.format(
        Locale.ROOT,
        "Producers took %.0f ns an event and the broker %.0f.",
        1e9 * producerSeconds / (double) events,
        1e9 * brokerSeconds / (double) events);
  }

  private static double seconds(long pid) {
    CpuTime time = new CpuTime.Meter(pid).read();
    return time.seconds() - time.compilerSeconds();
  }
}
