package dev.weir.gateway.health;

import dev.weir.core.job.Job;
import java.util.List;
import java.util.Map;

/**
 * Kafka as a {@link BrokerLivenessProbe} last found it.
 *
 * @param brokers those that hold a replica of the input or of the job's own topics
 * @param unreachable whether no broker has ever answered, so that none is known
 * @param stuck the topics of which some partition cannot take an acknowledged write
 * @param lastStuckMs when any last could not, or 0
 * @param otherInputs by topic, the job's sources after the first
 */
public record KafkaHealthReport(
    List<Broker> brokers,
    boolean unreachable,
    List<String> stuck,
    long lastStuckMs,
    Input input,
    Map<String, Input> otherInputs) {

  /** Of a job with one source. */
  public KafkaHealthReport(
      List<Broker> brokers,
      boolean unreachable,
      List<String> stuck,
      long lastStuckMs,
      Input input) {
    this(brokers, unreachable, stuck, lastStuckMs, input, Map.of());
  }

  /** Before the first look. */
  public static final KafkaHealthReport UNKNOWN =
      new KafkaHealthReport(List.of(), false, List.of(), 0, Input.UNKNOWN);

  /**
   * A broker.
   *
   * @param address empty if it has been down for as long as the probe has run
   * @param up whether it is in the cluster and answers
   * @param heardMs when it last answered; 0 if it never has
   * @param leads the input partitions that Kafka says it leads
   */
  public record Broker(int id, String address, boolean up, long heardMs, List<Integer> leads) {}

  /**
   * The input topic.
   *
   * @param lastEventMs when it last grew; 0 if that is not known yet, and -1 if it is empty
   * @param busiestPartition the one that grew the most lately, and its share of all the growth
   * @param heldBack the partitions that an open transaction has kept unreadable for some seconds
   * @param heldSinceMs when the oldest transaction that is open was first seen; 0 if none is
   * @param fault what is wrong with the topic and the command that mends it, or empty
   */
  public record Input(
      int partitions,
      long lastEventMs,
      int busiestPartition,
      double busiestShare,
      List<Integer> heldBack,
      long heldSinceMs,
      String fault) {

    public static final Input UNKNOWN = new Input(0, 0, 0, 0, List.of(), 0, "");
  }

  public List<Broker> down() {
    return brokers.stream().filter(broker -> !broker.up()).toList();
  }

  /** One of a job's sources, by its number. */
  public Input inputOf(Job job, int source) {
    return source == 0 ? input : otherInputs.getOrDefault(job.topics().get(source), Input.UNKNOWN);
  }

  /** Whether none of the job's sources is gone or misconfigured. */
  public boolean hasFitInputs() {
    return input.fault().isEmpty()
        && otherInputs.values().stream().allMatch(other -> other.fault().isEmpty());
  }
}
