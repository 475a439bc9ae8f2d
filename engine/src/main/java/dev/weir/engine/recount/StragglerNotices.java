package dev.weir.engine.recount;

import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Writes the coordinator's {@link StragglerNotice}s, and knows those that are not yet answered.
 * They are outside its transactions, since they are true whatever becomes of those.
 */
final class StragglerNotices {

  private final NodeContext context;
  private final Map<Long, StragglerNotice> unanswered = new HashMap<>();

  /** Begins with those that earlier coordinators left. */
  StragglerNotices(NodeContext context, JobTopicRangeReader reader) {
    this.context = context;
    reader.findings(
        context.topics(),
        record ->
            StragglerNotice.parse(record.value())
                .filter(any -> !context.history().covering(record).isForeign(record))
                .ifPresent(notice -> unanswered.put(notice.boundaryMs(), notice)));
    unanswered.values().removeIf(StragglerNotice::isAnswered);
  }

  /** The ends of the windows that must be read again. */
  Set<Long> unansweredMs() {
    return Set.copyOf(unanswered.keySet());
  }

  void announce(StragglerNotice notice) {
    write(notice);
    unanswered.put(notice.boundaryMs(), notice);
  }

  /** Notes that the window which ends at a time has been read again. */
  void answer(long boundaryMs) {
    Optional.ofNullable(unanswered.remove(boundaryMs))
        .ifPresent(notice -> write(notice.answered()));
  }

  private void write(StragglerNotice notice) {
    byte[] key = RecountPublisher.key("stragglers " + notice.boundaryMs());
    String topic = context.topics().inputEnds();
    var record = context.record(topic, TopicNames.INPUT_LOSSES, key, notice.toBytes());
    KafkaFutures.await(context.bulkProducer().send(record));
  }
}
