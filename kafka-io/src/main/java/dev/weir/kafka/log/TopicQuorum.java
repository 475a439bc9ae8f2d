package dev.weir.kafka.log;

import dev.weir.kafka.log.BrokerQuorum.Heard;
import dev.weir.kafka.log.BrokerQuorum.Testimony;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * What a {@link BrokerQuorum} can prove about topics. Each answer was true at some time after the
 * call, and fails with a {@link TimeoutException} if too few brokers answer. For the thread of the
 * {@link BrokerClient}.
 */
public final class TopicQuorum {
  private TopicQuorum() {}

  /** A topic's partitions and leaders. The newest that any of the majority says holds. */
  public static CompletableFuture<TopicLeaders> ask(BrokerClient brokers, String topic) {
    var request = new MetadataRequest.Builder(List.of(topic), false);
    return BrokerQuorum.ask(
        brokers,
        broker -> describe(brokers, broker, request, TopicQuorum::leadersIn),
        TopicQuorum::newest);
  }

  /** Every topic that this client may see. */
  public static CompletableFuture<Collection<TopicListing>> list(BrokerClient brokers) {
    return BrokerQuorum.ask(
        brokers,
        broker ->
            describe(brokers, broker, MetadataRequest.Builder.allTopics(), TopicQuorum::topicsIn),
        TopicQuorum::listedByMost);
  }

  /**
   * A group's coordinator: the leader of its partition in a topic that clients may not describe.
   */
  public static CompletableFuture<Node> coordinatorOf(BrokerClient brokers, String group) {
    return BrokerQuorum.<Node, Node>ask(
        brokers,
        broker -> findCoordinator(brokers, broker, group),
        heard -> heard.accounts().filter(named -> heard.mostSay(named::equals)).findAny());
  }

  private static <A> CompletableFuture<Optional<Testimony<A>>> describe(
      BrokerClient brokers,
      Node broker,
      MetadataRequest.Builder request,
      Function<MetadataResponse, Optional<A>> reading) {
    var response = new CompletableFuture<Optional<MetadataResponse>>();
    brokers.send(broker, request, MetadataResponse.class, response::complete);
    // One that is starting knows no brokers, and no topics either.
    return response.thenApply(
        answer ->
            answer
                .filter(told -> !told.brokers().isEmpty())
                .flatMap(
                    told -> reading.apply(told).map(its -> new Testimony<>(its, told.brokers()))));
  }

  private static Optional<TopicLeaders> leadersIn(MetadataResponse response) {
    for (var told : response.topicMetadata()) {
      switch (told.error()) {
        case NONE, UNKNOWN_TOPIC_OR_PARTITION -> {
          return Optional.of(TopicLeaders.of(told, response.brokersById()));
        }
        case TOPIC_AUTHORIZATION_FAILED ->
            throw new TopicAuthorizationException(Set.of(told.topic()));
        default -> {
          if (!(told.error().exception() instanceof RetriableException)) {
            throw told.error().exception();
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Nothing says which of two topic ids is the newer, so the majority must agree on that. */
  private static Optional<TopicLeaders> newest(Heard<TopicLeaders> heard) {
    return heard
        .accounts()
        .filter(account -> heard.mostSay(other -> other.topicId().equals(account.topicId())))
        .reduce(TopicLeaders::updatedBy);
  }

  private static Optional<Map<String, TopicListing>> topicsIn(MetadataResponse response) {
    Map<String, TopicListing> topics = new HashMap<>();
    for (var told : response.topicMetadata()) {
      topics.put(told.topic(), new TopicListing(told.topic(), told.topicId(), told.isInternal()));
    }
    return Optional.of(topics);
  }

  private static Optional<Collection<TopicListing>> listedByMost(
      Heard<Map<String, TopicListing>> heard) {
    Map<String, TopicListing> topics = new HashMap<>();
    heard.accounts().forEach(topics::putAll);
    topics.keySet().removeIf(name -> heard.mostSay(listed -> !listed.containsKey(name)));
    boolean isSettled =
        heard.mostSay(any -> true)
            && topics.keySet().stream()
                .allMatch(name -> heard.mostSay(listed -> listed.containsKey(name)));
    return isSettled ? Optional.of(topics.values()) : Optional.empty();
  }

  /**
   * A broker answers in order, so it has named the coordinator by the time it lists the brokers.
   */
  private static CompletableFuture<Optional<Testimony<Node>>> findCoordinator(
      BrokerClient brokers, Node broker, String group) {
    var question = new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group));
    List<Integer> named = new ArrayList<>();
    brokers.send(
        broker,
        new FindCoordinatorRequest.Builder(question),
        FindCoordinatorResponse.class,
        answer ->
            answer.stream()
                .flatMap(told -> told.coordinators().stream())
                .filter(told -> told.errorCode() == 0)
                .forEach(told -> named.add(told.nodeId())));
    return describe(
        brokers,
        broker,
        new MetadataRequest.Builder(List.of(), false),
        told -> named.stream().findAny().map(told.brokersById()::get));
  }
}
