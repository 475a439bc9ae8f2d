package dev.weir.engine.read;

import dev.weir.core.job.Job;
import dev.weir.engine.InputSource;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.arrival.ArrivalWindowInput;
import dev.weir.engine.clock.AcknowledgementClock;
import dev.weir.engine.clock.BrokerClock;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.BrokerClient;
import org.apache.kafka.clients.admin.Admin;

/** Chooses between windows by the brokers' stamps and windows by arrival. */
public final class InputSourceFactory {
  private InputSourceFactory() {}

  /** The clock that a job follows. The caller runs it on a worker thread. */
  public static LogClock clock(KafkaSettings kafka, Admin admin, Job job, boolean byArrival) {
    TopicNames topics = new TopicNames(job.namespace());
    return byArrival
        ? new AcknowledgementClock(kafka, admin, topics)
        : new BrokerClock(
            kafka, admin, topics, job.topics(), job.windowLengthMs(), System::currentTimeMillis);
  }

  static InputSource open(InputSourceContext setup) {
    if (setup.first().isByArrival(setup.topic())) {
      return ArrivalWindowInput.open(setup);
    }
    return () ->
        new KafkaInputLog(
            new BrokerClient(setup.kafka(), setup.partitions()), setup.clock(), setup.settings());
  }
}
