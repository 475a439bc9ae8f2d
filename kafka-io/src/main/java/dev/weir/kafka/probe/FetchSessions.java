package dev.weir.kafka.probe;

import dev.weir.kafka.log.BrokerClient;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Fetch sessions of no partitions. A broker holds a session in memory under a random number, even
 * once its client is gone, until it restarts or another session needs the room.
 */
public final class FetchSessions {

  public static final int NONE = FetchMetadata.INVALID_SESSION_ID;

  /** An unused session expects epoch 1, so a request with this one leaves it as it is. */
  private static final int WRONG_EPOCH = Integer.MAX_VALUE;

  private final BrokerClient brokers;

  public FetchSessions(BrokerClient brokers) {
    this.brokers = brokers;
  }

  /** Gives a new session's number, or {@link #NONE} if the broker made none or did not answer. */
  public void open(Node broker, IntConsumer handler) {
    send(
        broker,
        FetchMetadata.INITIAL,
        answer -> handler.accept(answer.map(FetchResponse::sessionId).orElse(NONE)));
  }

  /** Says whether a broker holds a session, or nothing if it did not say. */
  public void find(Node broker, int session, Consumer<Optional<Boolean>> handler) {
    if (session == NONE) {
      handler.accept(Optional.of(false));
      return;
    }
    send(
        broker,
        new FetchMetadata(session, WRONG_EPOCH),
        answer ->
            handler.accept(
                answer
                    .map(FetchResponse::error)
                    .filter(error -> error != Errors.NONE) // A throttled answer has no error.
                    .map(error -> error == Errors.INVALID_FETCH_SESSION_EPOCH)));
  }

  private void send(Node broker, FetchMetadata session, Consumer<Optional<FetchResponse>> handler) {
    var request = FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, Map.of());
    brokers.send(broker, request.metadata(session), FetchResponse.class, handler);
  }
}
