package dev.weir.kafka;

import static dev.weir.kafka.KafkaFutures.await;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;

/**
 * Finds the nearest thing to a wanted topic that a cluster's policy allows. A policy cannot be read
 * and words its refusals as it likes, so this asks about one setting at a time, in dry runs that
 * create nothing. For one thread at a time.
 */
public final class TopicPolicyProbe {

  private static final long MIB = 1 << 20;
  private static final long HOUR_MS = 3_600_000;

  private final Admin admin;

  /** What each refused value was last replaced by. Empty stands for the cluster's default. */
  private final Map<Map.Entry<String, String>, Optional<String>> substitutes = new HashMap<>();

  public TopicPolicyProbe(Admin admin) {
    this.admin = admin;
  }

  /** A wanted value, and then those that will do if a cluster refuses it, the nearest first. */
  public static List<String> valuesFor(String setting, String wanted) {
    LongStream others =
        switch (setting) {
          case TopicSpec.MAX_BATCH -> below(wanted, MIB, 10, 8, 4, 2);
          case "retention.ms" ->
              below(wanted, HOUR_MS, 8760, 2160, 720, 336, 168, 72, 24, 6, 1)
                  .map(cap -> TopicSpec.retentionUnderCap(cap, Long.parseLong(wanted)));
          case "retention.bytes" -> below(wanted, 1024 * MIB, 1024, 100, 10, 1);
          case "segment.bytes" -> LongStream.of(64 * MIB, 128 * MIB);
          case "segment.ms" -> LongStream.of(1, 4, 24).map(hours -> hours * HOUR_MS);
          default -> LongStream.empty();
        };
    List<String> values = new ArrayList<>(List.of(wanted));
    others.mapToObj(Long::toString).forEach(values::add);
    return values;
  }

  private static LongStream below(String wanted, long unit, long... counts) {
    long most = wanted.equals(TopicSpec.UNLIMITED) ? Long.MAX_VALUE : Long.parseLong(wanted);
    return LongStream.of(counts).map(count -> count * unit).filter(value -> value < most);
  }

  /**
   * The first of some forms of a topic that is allowed with its required settings, and with each of
   * its others as nearly as possible.
   *
   * @throws RetriableException if it should be asked again
   */
  public Optional<NewTopic> nearest(List<NewTopic> forms, Map<String, String> required) {
    return forms.stream()
        .map(form -> changed(form, required, this::asLastTime))
        .filter(this::isAllowed)
        .findFirst()
        .or(() -> forms.stream().flatMap(form -> search(form, required).stream()).findFirst());
  }

  private Optional<String> asLastTime(String setting, String wanted) {
    return substitutes.getOrDefault(Map.entry(setting, wanted), Optional.of(wanted));
  }

  private Optional<NewTopic> search(NewTopic form, Map<String, String> required) {
    // Some policies refuse a topic that does not state these.
    List<List<String>> stated =
        List.of(
            List.of(),
            List.of("min.insync.replicas"),
            List.of("min.insync.replicas", "retention.ms", "retention.bytes"));
    return stated.stream()
        .map(
            names ->
                changed(
                    form,
                    required,
                    (setting, wanted) ->
                        valuesFor(setting, wanted).stream()
                            .reduce((nearer, further) -> further)
                            .filter(any -> names.contains(setting))))
        .filter(this::isAllowed)
        .findFirst()
        .map(plain -> improve(plain, form.configs()));
  }

  private NewTopic improve(NewTopic plain, Map<String, String> wanted) {
    Map<String, String> granted = new TreeMap<>(plain.configs());
    for (var wish : new TreeMap<>(wanted).entrySet()) {
      String setting = wish.getKey();
      for (String value : valuesFor(setting, wish.getValue())) {
        Map<String, String> tried = new TreeMap<>(granted);
        if (value.equals(tried.put(setting, value)) || isAllowed(with(plain, tried))) {
          granted = tried;
          break;
        }
      }
      substitutes.put(
          Map.entry(setting, wish.getValue()), Optional.ofNullable(granted.get(setting)));
    }
    return with(plain, granted);
  }

  private static NewTopic changed(
      NewTopic form,
      Map<String, String> required,
      BiFunction<String, String, Optional<String>> change) {
    Map<String, String> settings = new TreeMap<>();
    form.configs()
        .forEach((name, was) -> change.apply(name, was).ifPresent(now -> settings.put(name, now)));
    settings.putAll(required);
    return with(form, settings);
  }

  private static NewTopic with(NewTopic form, Map<String, String> settings) {
    NewTopic copy =
        form.replicasAssignments() == null
            ? new NewTopic(form.name(), form.numPartitions(), form.replicationFactor())
            : new NewTopic(form.name(), form.replicasAssignments());
    return copy.configs(settings);
  }

  private boolean isAllowed(NewTopic topic) {
    var dryRun = new CreateTopicsOptions().validateOnly(true);
    return refusalOf(admin.createTopics(List.of(topic), dryRun).all()).isEmpty();
  }

  /**
   * Why Kafka will not create or change a topic, unless it has or somebody else already had.
   *
   * @throws RetriableException if it should be asked again
   */
  public static Optional<ApiException> refusalOf(Future<Void> reply) {
    try {
      await(reply);
      return Optional.empty();
    } catch (TopicExistsException | InvalidPartitionsException anotherNodeWasQuicker) {
      return Optional.empty();
    } catch (RetriableException e) {
      throw e;
    } catch (InvalidReplicationFactorException tooFewBrokersAreUp) {
      throw new TimeoutException(tooFewBrokersAreUp.getMessage(), tooFewBrokersAreUp);
    } catch (ApiException refusal) {
      return Optional.of(refusal);
    }
  }
}
