package dev.weir.engine.read;

import dev.weir.core.digest.Routing;
import dev.weir.engine.Context;
import java.util.List;
import java.util.Optional;

/** Looks now and then for the topic that the first tap will make. For any thread. */
final class DigestTopic {

  private static final long LOOK_EVERY_MS = 2000;

  private final Context context;
  private volatile Optional<Routing> routing = Optional.empty();
  private long lookedMs;

  DigestTopic(Context context) {
    this.context = context;
  }

  String name() {
    return context.topics().digests();
  }

  /** Empty until it is found, and always on a node that never samples. Does not wait. */
  Optional<Routing> routing(long nowMs) {
    if (routing.isEmpty() && !context.exact()) {
      look(nowMs);
    }
    return routing;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Without an answer it will look again.
  private synchronized void look(long nowMs) {
    if (Math.abs(nowMs - lookedMs) >= LOOK_EVERY_MS) {
      lookedMs = nowMs;
      var described = context.admin().describeTopics(List.of(name())).topicNameValues().get(name());
      described.thenApply(found -> routing = Optional.of(new Routing(found.partitions().size())));
    }
  }
}
