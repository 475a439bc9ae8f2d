package dev.weir.kafka.connect;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Optional;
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

  private static <T> T install(T client, SpareConnections spares, String... path) {
    try {
      Object part = client;
      for (String name : path) {
        part = field(part.getClass(), name).get(part);
      }
      NetworkClient network = (NetworkClient) part;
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
      throw new LinkageError("This is not the version of kafka-clients that Weir was built for", e);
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
