package dev.weir.engine.loss;

import static java.util.stream.Collectors.groupingBy;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.recount.InputEnds;
import dev.weir.core.recount.InputEnds.End;
import dev.weir.core.recount.InputLoss;
import dev.weir.core.recount.ReplacedTailDetector;
import dev.weir.core.recount.TailChecksums;
import dev.weir.core.sample.EventBatch;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.BrokerClient.Leader;
import dev.weir.kafka.log.FetchedBatch;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.OffsetRequests;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;

/**
 * Compares the input with the ends that it was seen to have. A log nearly always loses its tail at
 * a change of leader, and the new leader knows where the old one's epoch now ends. So an ordinary
 * restart, which loses nothing, is never taken for a loss. Any other loss is left to a {@link
 * ReplacedTailDetector}. One thread owns an instance.
 */
final class InputLossDetector implements AutoCloseable {

  static final long ANSWER_MS = 500;

  /** For one who would rather wait for a large batch on a slow link than ask again. */
  static final long PATIENT_MS = 30_000;

  private static final int LOOKS_BETWEEN_REFRESHES = 10;

  /**
   * What one look found.
   *
   * @param ends without those of a new leader that has not yet been compared with the old
   * @param isComplete whether every partition that had an end was compared
   */
  record Finding(
      InputEnds ends, TailChecksums tails, Optional<InputLoss> loss, boolean isComplete) {}

  private final BrokerClient brokers;
  private final OffsetRequests offsets;
  private final Fetcher fetcher;
  private final LongSupplier clock;
  private final long batchMs;
  private final ReplacedTailDetector replacements;

  /** The brokers that owe an answer. They are asked nothing more, since they may be frozen. */
  private final Set<Node> owing = new HashSet<>();

  private final Map<Integer, Leader> leaders = new HashMap<>();
  private Map<Integer, End> lastEnds = Map.of();
  private long looks;

  /** An answer that holds a batch is waited for as long as {@code batchMs}. */
  InputLossDetector(KafkaSettings kafka, String topic, LongSupplier clock, long batchMs) {
    this.batchMs = batchMs;
    this.clock = clock;
    brokers = new BrokerClient(kafka, topic);
    offsets = OffsetRequests.ofUncommitted(brokers);
    fetcher = Fetcher.ofUncommitted(brokers);
    replacements = new ReplacedTailDetector(this::checksumAt, clock);
  }

  /** Partitions whose leaders do not answer soon are left for the next look. */
  Finding look(InputEnds seen, TailChecksums tails, Collection<InputLoss> known) {
    lastEnds = Map.of();
    findLeaders();
    if (leaders.isEmpty()) {
      return new Finding(seen, tails, Optional.empty(), seen.byPartition().isEmpty());
    }
    String topicId = leaders.values().iterator().next().topicId();
    Map<Integer, End> before = topicId.equals(seen.topicId()) ? seen.byPartition() : Map.of();
    Map<Integer, Long> ends = ends();
    List<Integer> newlyLed =
        ends.keySet().stream()
            .filter(p -> before.containsKey(p) && epochOf(p) > before.get(p).leaderEpoch())
            .toList();
    Map<Integer, Long> survivingEnds = survivingEnds(newlyLed, before);
    ends.keySet().removeIf(p -> newlyLed.contains(p) && !survivingEnds.containsKey(p));
    survivingEnds.entrySet().removeIf(end -> end.getValue() >= before.get(end.getKey()).offset());
    Optional<InputLoss> loss =
        survivingEnds.isEmpty()
            ? Optional.empty()
            : Optional.of(date(survivingEnds, before, known));

    Map<Integer, End> now = new HashMap<>();
    ends.forEach((p, offset) -> now.put(p, new End(epochOf(p), offset, clock.getAsLong())));
    lastEnds = now;
    var replaced = replacements.look(tails, new InputEnds(topicId, now));
    return new Finding(
        seen.plus(new InputEnds(topicId, now)),
        replaced.tails(),
        Stream.concat(loss.stream(), replaced.loss().stream()).reduce(InputLoss::with),
        ends.keySet().containsAll(before.keySet()) && replaced.isComplete());
  }

  /** After a look, notes newer tails of the partitions that no other replica is in sync with. */
  TailChecksums renew(TailChecksums tails) {
    Map<Integer, End> lone = new HashMap<>(lastEnds);
    lone.keySet().removeIf(partition -> leaders.get(partition).inSync().size() > 1);
    return replacements.renew(tails, lone);
  }

  private Optional<Long> checksumAt(int partition, long offset) {
    return probe(partition, offset)
        .filter(answer -> answer.outcome() != Outcome.RETRY)
        .map(
            answer ->
                answer.batches().stream()
                    .findFirst()
                    .filter(batch -> batch.baseOffset() <= offset && batch.untimed().isSound())
                    .map(FetchedBatch::checksum)
                    .orElse(ReplacedTailDetector.NO_BATCH));
  }

  private Optional<Fetched<FetchedBatch>> probe(int partition, long offset) {
    List<Want> want = List.of(new Want(partition, epochOf(partition), offset, Optional.empty()));
    Map<Integer, Fetched<FetchedBatch>> answers =
        ask(
            List.of(partition),
            batchMs,
            (only, handler) -> fetcher.probe(leaderOf(only), want, handler));
    return Optional.ofNullable(answers.get(partition));
  }

  private void findLeaders() {
    brokers.poll(leaders.isEmpty() ? 20 : 0);
    leaders.clear();
    for (int p = brokers.partitionCount() - 1; p >= 0; p--) {
      int partition = p;
      brokers.leaderOf(p).ifPresent(leader -> leaders.put(partition, leader));
    }
    if (++looks % LOOKS_BETWEEN_REFRESHES == 0) {
      brokers.refresh(); // Nothing else would show a new partition.
    }
  }

  private int epochOf(int partition) {
    return leaders.get(partition).epoch();
  }

  private Map<Integer, Long> ends() {
    return ask(
        leaders.keySet(),
        ANSWER_MS,
        (partitions, handler) ->
            offsets.ends(
                leaderOf(partitions),
                partitions.stream().map(p -> new Question(p, epochOf(p), 0)).toList(),
                handler));
  }

  /** How much each partition still has of what it had. An end that has expired proves no loss. */
  private Map<Integer, Long> survivingEnds(List<Integer> newlyLed, Map<Integer, End> before) {
    Map<Integer, Fetched<FetchedBatch>> answers =
        ask(
            newlyLed,
            batchMs,
            (partitions, handler) ->
                fetcher.probe(
                    leaderOf(partitions),
                    partitions.stream()
                        .map(
                            p ->
                                new Want(
                                    p,
                                    epochOf(p),
                                    before.get(p).offset(),
                                    before.get(p).leaderEpoch()))
                        .toList(),
                    handler));
    Map<Integer, Long> surviving = new HashMap<>();
    answers.forEach(
        (p, answer) -> {
          if (answer.outcome() != Outcome.RETRY) {
            boolean diverged = answer.outcome() == Outcome.DIVERGED;
            surviving.put(p, diverged ? answer.visibleEnd() : before.get(p).offset());
          }
        });
    return surviving;
  }

  /**
   * The loss lies between the records on either side of the cut. It was over by the first new
   * record in any of these partitions, and by the time at which any node noticed it.
   */
  private InputLoss date(
      Map<Integer, Long> cuts, Map<Integer, End> before, Collection<InputLoss> known) {
    long seenMs = cuts.keySet().stream().mapToLong(p -> before.get(p).seenMs()).min().orElseThrow();
    long lastSeenMs =
        cuts.keySet().stream().mapToLong(p -> before.get(p).seenMs()).max().orElseThrow();
    long fromMs = seenMs;
    List<Long> overByMs = new ArrayList<>(known.stream().map(InputLoss::toMs).toList());
    for (var cut : cuts.entrySet()) {
      fromMs = Math.min(fromMs, stampAt(cut.getKey(), cut.getValue() - 1).orElse(0L));
      stampAt(cut.getKey(), cut.getValue()).ifPresent(overByMs::add);
    }
    long toMs =
        overByMs.stream()
            .filter(timeMs -> timeMs > lastSeenMs)
            .reduce(Math.max(lastSeenMs, clock.getAsLong()), Math::min);
    return new InputLoss(fromMs, seenMs, toMs);
  }

  /** Empty if there is no such record, or no broker stamped it. */
  private Optional<Long> stampAt(int partition, long offset) {
    return probe(partition, offset).stream()
        .flatMap(answer -> answer.batches().stream())
        .findFirst()
        .filter(EventBatch::isSound)
        .map(EventBatch::timestampMs);
  }

  private Node leaderOf(List<Integer> partitions) {
    return leaders.get(partitions.get(0)).node();
  }

  /** Sends each leader a request about its partitions, and gives the answers that come in time. */
  private <T> Map<Integer, T> ask(
      Collection<Integer> partitions,
      long waitMs,
      BiConsumer<List<Integer>, Consumer<Map<Integer, T>>> request) {
    Map<Integer, T> answers = new HashMap<>();
    Set<Node> asked = new HashSet<>();
    partitions.stream()
        .collect(groupingBy(p -> leaders.get(p).node()))
        .forEach(
            (broker, its) -> {
              if (owing.add(broker)) {
                asked.add(broker);
                request.accept(
                    its,
                    answered -> {
                      answers.putAll(answered);
                      asked.remove(broker);
                      owing.remove(broker);
                    });
              } else {
                brokers.doubt(broker);
              }
            });
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    while (!asked.isEmpty() && System.nanoTime() - endNs < 0) {
      brokers.poll(20);
    }
    return new HashMap<>(answers); // A late answer still goes into the original.
  }

  @Override
  public void close() {
    brokers.close();
  }
}
