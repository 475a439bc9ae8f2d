package dev.weir.kafka.connect;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * The requests in flight of one of Kafka's own clients. It gives a request more time as Kafka does
 * when a broker throttles it. For the client's thread.
 */
final class UnansweredRequests implements SlowRequests.InFlight {
  private final Map<?, ?> byNode;
  private final Field request;
  private final Field sendTimeMs;
  private final Field timeoutMs;
  private final Field extraMs;

  UnansweredRequests(NetworkClient client) throws ReflectiveOperationException {
    byNode = (Map<?, ?>) PrivateFields.partOf(client, "inFlightRequests", "requests");
    Class<?> type = Class.forName(NetworkClient.class.getName() + "$InFlightRequest");
    request = PrivateFields.field(type, "request");
    sendTimeMs = PrivateFields.field(type, "sendTimeMs");
    timeoutMs = PrivateFields.field(type, "requestTimeoutMs");
    extraMs = PrivateFields.field(type, "throttleTimeMs");
  }

  @Override
  public long untilTimeoutMs(String node) {
    long nowMs = System.currentTimeMillis();
    long leastMs = Long.MAX_VALUE;
    for (Object each : to(node)) {
      leastMs = Math.min(leastMs, timesOutAtMs(each) - nowMs);
    }
    return leastMs;
  }

  @Override
  public long heldMs(String node) {
    long longestMs = 0;
    for (Object each : to(node)) {
      if (get(request, each) instanceof FetchRequest fetch) {
        longestMs = Math.max(longestMs, fetch.maxWait());
      }
    }
    return longestMs;
  }

  @Override
  public List<TopicPartition> written(String node) {
    List<TopicPartition> partitions = new ArrayList<>();
    for (Object each : to(node)) {
      if (get(request, each) instanceof ProduceRequest produce) {
        for (var topic : produce.data().topicData()) {
          topic
              .partitionData()
              .forEach(p -> partitions.add(new TopicPartition(topic.name(), p.index())));
        }
      }
    }
    return partitions;
  }

  @Override
  public void keepFor(String node, long ms) {
    long untilMs = System.currentTimeMillis() + ms;
    try {
      for (Object each : to(node)) {
        extraMs.setLong(each, Math.max(extraMs.getLong(each), untilMs - timesOutAtMs(each)));
      }
    } catch (IllegalAccessException e) {
      throw PrivateFields.wrongVersion(e);
    }
  }

  private long timesOutAtMs(Object each) {
    return (Long) get(sendTimeMs, each) + (Long) get(timeoutMs, each);
  }

  private Collection<?> to(String node) {
    return byNode.get(node) instanceof Collection<?> some ? some : List.of();
  }

  private static Object get(Field field, Object of) {
    try {
      return field.get(of);
    } catch (IllegalAccessException e) {
      throw PrivateFields.wrongVersion(e);
    }
  }
}
