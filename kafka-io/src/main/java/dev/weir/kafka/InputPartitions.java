package dev.weir.kafka;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Says which Kafka partition each of a job's partition numbers stands for. Checkpoints, cuts,
 * decisions and ranks all hold such numbers, so the table is only ever appended to.
 *
 * @param runs numbered in order from 0, with no gaps
 */
public record InputPartitions(List<Run> runs) {

  /**
   * Consecutive partitions of one topic.
   *
   * @param count null in a last run that takes all the partitions which its topic will ever have
   * @param joinedMs the start of the first window that has its topic; null if every window does
   */
  public record Run(
      String topic,
      int first,
      @JsonInclude(JsonInclude.Include.NON_NULL) Integer count,
      @JsonInclude(JsonInclude.Include.NON_NULL) Long joinedMs) {
    public Run(String topic, int first, Integer count) {
      this(topic, first, count, null);
    }

    private int most() {
      return count == null ? Integer.MAX_VALUE : count;
    }
  }

  public InputPartitions {
    runs = List.copyOf(runs);
  }

  /** One topic, whose partitions have their own numbers. It can grow without a new table. */
  public static InputPartitions of(String topic) {
    return new InputPartitions(List.of(new Run(topic, 0, null)));
  }

  /**
   * This table with the next numbers given to any partitions that lack one.
   *
   * @param counts how many partitions each topic has, including those that are in it already
   */
  public InputPartitions covering(Map<String, Integer> counts) {
    return covering(counts, null);
  }

  /** The same, where any topic that is new to it is read from a time on. */
  public InputPartitions covering(Map<String, Integer> counts, Long joinedMs) {
    List<Run> next = new ArrayList<>();
    Map<String, Integer> numbered = new TreeMap<>();
    for (Run run : runs) {
      int count = run.count == null ? counts.get(run.topic) - run.first : run.count;
      next.add(new Run(run.topic, run.first, count, run.joinedMs));
      numbered.put(run.topic, run.first + count);
    }
    new TreeMap<>(counts)
        .forEach(
            (topic, count) -> {
              int first = numbered.getOrDefault(topic, 0);
              if (count > first) {
                next.add(
                    new Run(topic, first, count - first, first == 0 ? joinedMs : joinedMs(topic)));
              }
            });
    return new InputPartitions(next);
  }

  /** Whether it is of one topic, whose partitions have their own numbers however many there are. */
  @JsonIgnore
  public boolean isOpen() {
    return runs.size() == 1 && runs.get(0).count == null;
  }

  /** Null for a topic that the job has always read. */
  public Long joinedMs(String topic) {
    return runs.stream()
        .filter(run -> run.topic.equals(topic))
        .findFirst()
        .map(Run::joinedMs)
        .orElse(null);
  }

  /**
   * This table after another has been proposed. Whoever takes the same proposals in the same order
   * has the same table, though two nodes may each have given the next number to another partition.
   */
  public InputPartitions after(InputPartitions proposed) {
    InputPartitions next = isOpen() ? proposed : this;
    for (Run run : isOpen() || proposed.isOpen() ? List.<Run>of() : proposed.runs) {
      next = next.covering(Map.of(run.topic, run.first + run.count), run.joinedMs);
    }
    return next;
  }

  /** How many of a topic's partitions have a number below a limit. */
  public int countBelow(int limit, String topic) {
    int count = 0;
    int left = limit;
    for (Run run : runs) {
      int taken = Math.min(left, run.most());
      count += run.topic.equals(topic) ? taken : 0;
      left -= taken;
    }
    return count;
  }

  /** Whether a number stands for any partition. */
  public boolean has(int number) {
    return number < runs.stream().mapToLong(Run::most).sum();
  }

  public List<String> topics() {
    return runs.stream().map(Run::topic).distinct().toList();
  }

  public TopicPartition at(int number) {
    int left = number;
    for (Run run : runs) {
      if (left < run.most()) {
        return new TopicPartition(run.topic, run.first + left);
      }
      left -= run.most();
    }
    throw new IllegalArgumentException("No partition of " + this + " has the number " + number);
  }

  public int numberOf(TopicPartition partition) {
    return numberOf(partition.topic(), partition.partition());
  }

  public int numberOf(String topic, int partition) {
    int before = 0;
    for (Run run : runs) {
      if (run.topic.equals(topic) && partition >= run.first && partition - run.first < run.most()) {
        return before + partition - run.first;
      }
      before += run.most();
    }
    throw new IllegalArgumentException(topic + "-" + partition + " has no number in this job");
  }

  /** The partitions that have the numbers from 0 up to a count, in that order. */
  public List<TopicPartition> upTo(int count) {
    return IntStream.range(0, count).mapToObj(this::at).toList();
  }

  /** One more than the highest number whose partition exists, given how many each topic has. */
  public int count(ToIntFunction<String> partitionsOfTopic) {
    int count = 0;
    int before = 0;
    for (Run run : runs) {
      int existing = Math.min(run.most(), partitionsOfTopic.applyAsInt(run.topic) - run.first);
      count = existing > 0 ? before + existing : count;
      before += run.most();
    }
    return count;
  }

  /**
   * Arranges questions about numbered partitions by topic, as Kafka's requests have them.
   *
   * @param part makes a question's part of the request, given its partition within its topic
   */
  public <Q, P> Map<String, List<P>> byTopic(
      Collection<Q> questions, ToIntFunction<Q> number, BiFunction<Q, Integer, P> part) {
    Map<String, List<P>> parts = new LinkedHashMap<>();
    for (Q question : questions) {
      TopicPartition partition = at(number.applyAsInt(question));
      parts
          .computeIfAbsent(partition.topic(), topic -> new ArrayList<>())
          .add(part.apply(question, partition.partition()));
    }
    return parts;
  }

  /** The names of its topics, for messages. */
  @Override
  public String toString() {
    return String.join(", ", topics());
  }
}
