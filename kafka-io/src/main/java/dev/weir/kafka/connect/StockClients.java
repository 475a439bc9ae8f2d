package dev.weir.kafka.connect;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;

/**
 * Puts a {@link PatientSelector} under Kafka's own clients. They have no setting or constructor for
 * that, so it takes reflection. If a new Kafka renames a field, no client can be made, and every
 * test says so.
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
    return install(consumer, spares, "delegate", "client", "client");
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

  private static Object partOf(Object client, String... path) throws ReflectiveOperationException {
    Object part = client;
    for (String name : path) {
      part = field(part.getClass(), name).get(part);
    }
    return part;
  }

  private static LinkageError wrongVersion(ReflectiveOperationException cause) {
    return new LinkageError(
        "This is not the version of kafka-clients that Weir was built for", cause);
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

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field =
        (KafkaProducer.class.isAssignableFrom(type) ? KafkaProducer.class : type)
            .getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
