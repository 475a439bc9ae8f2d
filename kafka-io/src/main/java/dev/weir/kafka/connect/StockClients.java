package dev.weir.kafka.connect;

import static dev.weir.kafka.connect.PrivateFields.field;
import static dev.weir.kafka.connect.PrivateFields.partOf;
import static dev.weir.kafka.connect.PrivateFields.wrongVersion;

import dev.weir.kafka.commit.CommittedFetches;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.admin.ListTopicsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.AbstractCoordinator;
import org.apache.kafka.clients.consumer.internals.ConsumerNetworkClient;
import org.apache.kafka.clients.consumer.internals.GroupCoordinatorNode;
import org.apache.kafka.clients.consumer.internals.Heartbeat;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Time;

/**
 * Puts a {@link PatientSelector} under Kafka's own clients, and {@link CommittedFetches} under
 * consumers. They have no setting or constructor for that, so it takes reflection. If a new Kafka
 * renames a field, no client can be made, and every test says so.
 */
public final class StockClients {
  private StockClients() {}

  public static <K, V> KafkaProducer<K, V> patient(KafkaProducer<K, V> producer) {
    return install(producer, null, "sender", "client");
  }

  public static <K, V> KafkaConsumer<K, V> patient(KafkaConsumer<K, V> consumer) {
    return patient(consumer, null);
  }

  /** The same, on connections that an earlier consumer has left, if there are any. */
  public static <K, V> KafkaConsumer<K, V> patient(
      KafkaConsumer<K, V> consumer, SpareConnections spares) {
    return checkingCommits(install(consumer, spares, "delegate", "client", "client"));
  }

  private static <K, V> KafkaConsumer<K, V> checkingCommits(KafkaConsumer<K, V> consumer) {
    try {
      var requests = (ConsumerNetworkClient) partOf(consumer, "delegate", "client");
      Field client = field(ConsumerNetworkClient.class, "client");
      var network = (KafkaClient) client.get(requests);
      client.set(requests, CommittedFetches.over(network, requests, metadataOf(consumer)));
      return consumer;
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  public static Admin patient(Admin admin) {
    return install(admin, null, "client");
  }

  /** What a consumer believes of brokers and leaders. Any thread may use it. */
  public static Metadata metadataOf(KafkaConsumer<?, ?> consumer) {
    try {
      return (Metadata) partOf(consumer, "delegate", "metadata");
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** The same for a producer. */
  public static Metadata metadataOf(KafkaProducer<?, ?> producer) {
    try {
      return (Metadata) partOf(producer, "metadata");
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** Adds to the addresses that a client starts from again once it can reach no known broker. */
  public static void fallBackOn(Metadata client, List<InetSocketAddress> addresses) {
    try {
      Field all = field(Metadata.class, "bootstrapAddresses");
      synchronized (client) {
        var own = ((List<?>) all.get(client)).stream();
        all.set(client, Stream.concat(own, addresses.stream()).distinct().toList());
      }
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** What a producer believes of a topic. Its own method blocks if it has forgotten that. */
  public static List<PartitionInfo> knownPartitions(Producer<?, ?> producer, String topic) {
    return producer instanceof KafkaProducer<?, ?> stock
        ? metadataOf(stock).fetch().partitionsForTopic(topic)
        : producer.partitionsFor(topic);
  }

  /** Has a producer send nothing on a new connection, not even a retry, until a condition holds. */
  public static void admitConnections(Producer<?, ?> producer, BooleanSupplier condition) {
    try {
      ((PatientSelector) partOf(producer, "sender", "client", "selector")).admitWhen(condition);
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** Whether a group's member takes a broker for its coordinator. For the consumer's thread. */
  public static boolean isCoordinatedAt(KafkaConsumer<?, ?> member, Node broker) {
    try {
      Object membership = partOf(member, "delegate", "coordinator");
      synchronized (membership) {
        return asCoordinator(broker)
            .equals(field(AbstractCoordinator.class, "coordinator").get(membership));
      }
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  private static Node asCoordinator(Node broker) {
    return new GroupCoordinatorNode(broker.id(), broker.host(), broker.port());
  }

  /** Moves a group's member on to a coordinator. For the consumer's thread. */
  public static void coordinateAt(KafkaConsumer<?, ?> member, Node broker) {
    try {
      Object membership = partOf(member, "delegate", "coordinator");
      Field believed = field(AbstractCoordinator.class, "coordinator");
      var leave =
          AbstractCoordinator.class.getDeclaredMethod("markCoordinatorUnknown", String.class);
      leave.setAccessible(true);
      var renewSession = Heartbeat.class.getDeclaredMethod("resetSessionTimeout");
      renewSession.setAccessible(true);
      Node proven = asCoordinator(broker);
      synchronized (membership) {
        if (!proven.equals(believed.get(membership))) {
          leave.invoke(membership, "most brokers name another");
          believed.set(membership, proven);
          // As Kafka does. It cannot leave a coordinator to which it has never tried to connect.
          ((ConsumerNetworkClient) field(AbstractCoordinator.class, "client").get(membership))
              .tryConnect(proven);
          renewSession.invoke(field(AbstractCoordinator.class, "heartbeat").get(membership));
        }
      }
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** Whether an admin client has been told of a cluster of more than one broker. */
  public static boolean knowsSeveralBrokers(Admin admin) {
    return brokersKnownTo(admin) > 1;
  }

  public static boolean knowsAnyBroker(Admin admin) {
    return brokersKnownTo(admin) > 0;
  }

  private static int brokersKnownTo(Admin admin) {
    try {
      var cluster = (Cluster) partOf(admin, "metadataManager", "cluster");
      return cluster.isBootstrapConfigured() ? 0 : cluster.nodes().size();
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** Has an admin client forget every broker but these, until one of them names it again. */
  public static void confine(Admin admin, Set<Node> live) {
    try {
      Object metadata = partOf(admin, "metadataManager");
      var known = (Cluster) partOf(metadata, "cluster");
      if (!live.containsAll(known.nodes())) {
        Node controller =
            live.stream()
                .filter(any -> any.equals(known.controller()))
                .findAny()
                .orElse(live.iterator().next());
        String id = known.clusterResource().clusterId();
        field(metadata.getClass(), "cluster")
            .set(metadata, new Cluster(id, live, List.of(), Set.of(), Set.of(), controller));
      }
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** A broker's account of some settings, as an admin client gives it. It throws their error. */
  public static Config settingsIn(Admin admin, DescribeConfigsResult told) {
    if (told.errorCode() != Errors.NONE.code()) {
      throw Errors.forCode(told.errorCode()).exception(told.errorMessage());
    }
    try {
      var method =
          KafkaAdminClient.class.getDeclaredMethod(
              "describeConfigResult", DescribeConfigsResult.class);
      method.setAccessible(true);
      return (Config) method.invoke(admin, told);
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** The time, or the negative code, by which a request asks for an offset. */
  public static long timeOf(OffsetSpec spec) {
    try {
      var method = KafkaAdminClient.class.getDeclaredMethod("getOffsetFromSpec", OffsetSpec.class);
      method.setAccessible(true);
      return (Long) method.invoke(null, spec);
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** An admin client's answer, made of one that was found in another way. */
  public static ListTopicsResult listingOf(KafkaFuture<Map<String, TopicListing>> topics) {
    try {
      var constructor = ListTopicsResult.class.getDeclaredConstructor(KafkaFuture.class);
      constructor.setAccessible(true);
      return constructor.newInstance(topics);
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  private static <T> T install(T client, SpareConnections spares, String... path) {
    try {
      NetworkClient network = (NetworkClient) partOf(client, path);
      Field selector = field(NetworkClient.class, "selector");
      Selector own = (Selector) selector.get(network);
      Optional<PatientSelector> spare = Optional.ofNullable(spares).flatMap(SpareConnections::take);
      spare.ifPresent(any -> own.close());
      PatientSelector patient =
          spare.orElseGet(
              () -> new PatientSelector(own, Time.SYSTEM, network::inFlightRequestCount));
      patient.returnsTo(spares);
      VarHandle.releaseFence(); // The client's own thread is running already.
      selector.set(network, patient);
      return client;
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }
}
