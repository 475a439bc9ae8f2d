package dev.weir.kafka.connect;

import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import org.apache.kafka.clients.producer.KafkaProducer;

/** Reaches into Kafka's own clients. */
final class PrivateFields {
  private PrivateFields() {}

  /** Follows a path of fields. It goes through any proxy of ours to that one's {@code network}. */
  static Object partOf(Object client, String... path) throws ReflectiveOperationException {
    Object part = client;
    for (String name : path) {
      part = field(part.getClass(), name).get(part);
      if (part != null && Proxy.isProxyClass(part.getClass())) {
        part = partOf(Proxy.getInvocationHandler(part), "network");
      }
    }
    return part;
  }

  static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field =
        (KafkaProducer.class.isAssignableFrom(type) ? KafkaProducer.class : type)
            .getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  static LinkageError wrongVersion(ReflectiveOperationException cause) {
    return new LinkageError(
        "This is not the version of kafka-clients that Weir was built for", cause);
  }
}
