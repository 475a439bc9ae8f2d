package dev.weir.kafka.commit;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.clients.consumer.internals.ConsumerNetworkClient;
import org.apache.kafka.clients.consumer.internals.RequestFutureListener;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Stands between a consumer and its network client, and completes each {@code read_committed}
 * fetch's list of aborted transactions from their markers. Kafka's consumer believes that list, and
 * shows its caller no producer ids by which to check it. See {@link MarkerSearch}.
 */
public final class CommittedFetches implements InvocationHandler {

  private final KafkaClient network;
  private final ConsumerNetworkClient requests;
  private final Metadata metadata;
  private final MarkerSearch.Memory markers = new MarkerSearch.Memory();

  /** By broker. In a fetch session, a request names only the partitions that have changed. */
  private final Map<String, Map<TopicPartition, FetchRequest.PartitionData>> sessions =
      new ConcurrentHashMap<>();

  private CommittedFetches(KafkaClient network, ConsumerNetworkClient requests, Metadata metadata) {
    this.network = network;
    this.requests = requests;
    this.metadata = metadata;
  }

  /** The client that {@code requests} is to use in place of {@code network}. */
  public static KafkaClient over(
      KafkaClient network, ConsumerNetworkClient requests, Metadata metadata) {
    return (KafkaClient)
        Proxy.newProxyInstance(
            KafkaClient.class.getClassLoader(),
            new Class<?>[] {KafkaClient.class},
            new CommittedFetches(network, requests, metadata));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    // Not before it is sent: the consumer casts the callback of a request that it gives up unsent.
    if (method.getName().equals("send")
        && arguments[0] instanceof ClientRequest request
        && request.requestBuilder() instanceof FetchRequest.Builder fetch
        && isOfCommitted(fetch)) {
      arguments[0] = checked(request, fetch);
    }
    try {
      return method.invoke(network, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private ClientRequest checked(ClientRequest request, FetchRequest.Builder fetch) {
    var asked = sessions.computeIfAbsent(request.destination(), any -> new ConcurrentHashMap<>());
    asked.putAll(fetch.fetchData());
    return network.newClientRequest(
        request.destination(),
        fetch,
        request.createdTimeMs(),
        request.expectResponse(),
        request.requestTimeoutMs(),
        response -> check(asked, response, request.callback()));
  }

  /** The searches' own fetches come this way too, and are not. */
  private static boolean isOfCommitted(FetchRequest.Builder fetch) {
    return fetch.build().isolationLevel() == IsolationLevel.READ_COMMITTED;
  }

  private void check(
      Map<TopicPartition, FetchRequest.PartitionData> asked,
      ClientResponse response,
      RequestCompletionHandler consumer) {
    var search = new MarkerSearch(markers);
    if (response.responseBody() instanceof FetchResponse fetched) {
      FetchAnswers.byPartition(asked, fetched)
          .forEach((partition, part) -> search.add(partition, asked.get(partition), part));
    }
    search.run(
        (request, handler) -> send(response.destination(), request, handler),
        () -> consumer.onComplete(response));
  }

  private void send(
      String brokerId, FetchRequest.Builder request, Consumer<Optional<FetchResponse>> handler) {
    Node broker = metadata.fetch().nodeById(Integer.parseInt(brokerId));
    if (broker == null) {
      handler.accept(Optional.empty());
      return;
    }
    requests
        .send(broker, request)
        .addListener(
            new RequestFutureListener<>() {
              @Override
              public void onSuccess(ClientResponse response) {
                handler.accept(Optional.of((FetchResponse) response.responseBody()));
              }

              @Override
              public void onFailure(RuntimeException e) {
                handler.accept(Optional.empty());
              }
            });
  }
}
