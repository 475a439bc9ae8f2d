package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.sample.EventBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;

/**
 * Finds where to start reading a window, even in a log that holds a record which its producer
 * stamped in the future. Every search by time stops at that record, and to read on from there could
 * take hours. So this steps back from the log's end instead, twice as far each time.
 */
public final class WindowStartLocator {

  /** No broker's clock is this far from the others. */
  private static final long SKEW_MS = 5000;

  private static final long FIRST_STEP = 256;

  private final OffsetRequests offsets;
  private final Fetcher fetcher;

  public WindowStartLocator(BrokerClient brokers, Fetcher fetcher) {
    offsets = new OffsetRequests(brokers);
    this.fetcher = fetcher;
  }

  /** As {@link OffsetRequests#locate}, but a place may be some way before the window. */
  public void locate(
      Node broker, List<Question> questions, long nowMs, Consumer<Map<Integer, Place>> handler) {
    offsets.locate(
        broker,
        questions,
        found -> {
          Map<Integer, Place> places = new HashMap<>(found);
          Map<Integer, Question> misled = new HashMap<>();
          for (Question question : questions) {
            Place place = found.get(question.partition());
            if (place != null && place.stampMs() > nowMs + SKEW_MS) {
              misled.put(question.partition(), question);
            }
          }
          if (misled.isEmpty()) {
            handler.accept(places);
          }
          for (Question question : List.copyOf(misled.values())) {
            stepBack(
                broker,
                question,
                found.get(question.partition()),
                FIRST_STEP,
                better -> {
                  places.compute(question.partition(), (partition, old) -> better.orElse(null));
                  misled.remove(question.partition());
                  if (misled.isEmpty()) {
                    handler.accept(places);
                  }
                });
          }
        });
  }

  /** Stops at a batch from before the window, or at one that will have the window flagged. */
  private void stepBack(
      Node broker, Question question, Place found, long step, Consumer<Optional<Place>> handler) {
    long offset = found.visibleEnd() - step;
    if (offset <= found.offset()) {
      handler.accept(Optional.of(found));
      return;
    }
    int partition = question.partition();
    fetcher.probe(
        broker,
        List.of(new Want(partition, question.leaderEpoch(), offset, EventBatch.UNKNOWN_EPOCH)),
        answers -> {
          List<FetchedBatch> batches =
              answers.containsKey(partition) ? answers.get(partition).batches() : List.of();
          if (batches.isEmpty()) {
            handler.accept(Optional.empty());
          } else if (batches.get(0).isSound()
              && batches.get(0).timestampMs() >= question.timeMs() - SKEW_MS) {
            stepBack(broker, question, found, 2 * step, handler);
          } else {
            FetchedBatch before = batches.get(0);
            handler.accept(
                Optional.of(
                    new Place(
                        before.nextOffset(),
                        before.timestampMs(),
                        found.logStart(),
                        found.visibleEnd())));
          }
        });
  }
}
