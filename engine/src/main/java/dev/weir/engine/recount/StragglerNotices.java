package dev.weir.engine.recount;

import dev.weir.core.compose.Correction;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Writes the coordinator's {@link StragglerNotice}s, and knows what each still calls for. They are
 * outside its transactions, since they are true whatever becomes of those.
 */
final class StragglerNotices {

  private final NodeContext context;
  private final String writtenTo;
  private final NavigableMap<Long, StragglerNotice> known = new TreeMap<>();

  /** Begins with those that earlier coordinators left. */
  StragglerNotices(NodeContext context, JobTopicRangeReader reader) {
    this.context = context;
    writtenTo = outputsId(reader);
    reader.findings(
        context.topics(),
        record ->
            StragglerNotice.parse(record.value())
                .filter(any -> !context.history().covering(record).isForeign(record))
                .ifPresent(notice -> known.put(notice.boundaryMs(), asOwedHere(notice))));
  }

  /** A window from before the job was moved cannot be read again. */
  private StragglerNotice asOwedHere(StragglerNotice notice) {
    StragglerNotice owed = notice.owedTo(writtenTo);
    return notice.boundaryMs() <= context.history().get().movedMs()
        ? owed.answered().corrected()
        : owed;
  }

  private String outputsId(JobTopicRangeReader reader) {
    return reader.describe(context.topics().recounts()).topicId()
        + " "
        + reader.describe(context.topics().corrections()).topicId();
  }

  /** Whether the recounts or the corrections have been deleted, so that all is owed again. */
  boolean isOutdated(JobTopicRangeReader reader) {
    return !outputsId(reader).equals(writtenTo);
  }

  /** How many stragglers are known of the window that ends at a time. */
  long stragglers(long boundaryMs) {
    return at(boundaryMs).offsets();
  }

  /** The ends of the windows that must be read again. */
  List<Long> unansweredMs() {
    return known.keySet().stream().filter(ms -> !known.get(ms).isAnswered()).toList();
  }

  void announce(long boundaryMs, long stragglers) {
    write(at(boundaryMs).found(stragglers));
  }

  void announceLateSchema(long boundaryMs, boolean isOfReusedId) {
    write(at(boundaryMs).withLateSchema(isOfReusedId));
  }

  /** Of the window that ends at a time. */
  StragglerNotice at(long boundaryMs) {
    return known.getOrDefault(boundaryMs, new StragglerNotice(boundaryMs, 0));
  }

  /** Notes that the window which ends at a time has been read again. */
  void answer(long boundaryMs) {
    Optional.ofNullable(known.get(boundaryMs))
        .filter(notice -> !notice.isAnswered())
        .ifPresent(notice -> write(notice.answered()));
  }

  /** Those that composed windows have yet to take in. Neighbours are taken together. */
  List<Correction.Scope> uncorrected() {
    NavigableMap<Long, Long> found = new TreeMap<>();
    known.forEach((boundaryMs, notice) -> found.put(boundaryMs, notice.offsets()));
    Deque<Correction.Scope> scopes = new ArrayDeque<>();
    for (long ms : known.keySet()) {
      if (!known.get(ms).isCorrected()) {
        long beforeMs = context.history().get().windowBefore(ms);
        boolean follows = !scopes.isEmpty() && scopes.getLast().toMs() == beforeMs;
        scopes.add(new Correction.Scope(follows ? scopes.removeLast().fromMs() : ms, ms, found));
      }
    }
    return List.copyOf(scopes);
  }

  /** A notice that has grown since the scope was made is left to be corrected again. */
  void markCorrected(Correction.Scope scope) {
    scope
        .own()
        .forEach(
            (boundaryMs, offsets) -> {
              if (known.get(boundaryMs).offsets() == offsets) {
                write(known.get(boundaryMs).corrected());
              }
            });
  }

  private void write(StragglerNotice notice) {
    byte[] key = RecountPublisher.key(notice.key());
    String topic = context.topics().inputEnds();
    var record = context.record(topic, TopicNames.INPUT_LOSSES, key, notice.toBytes());
    KafkaFutures.await(context.bulkProducer().send(record));
    known.put(notice.boundaryMs(), notice.owedTo(writtenTo));
  }
}
