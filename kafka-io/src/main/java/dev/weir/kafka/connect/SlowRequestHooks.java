package dev.weir.kafka.connect;

import static dev.weir.kafka.connect.PrivateFields.field;
import static dev.weir.kafka.connect.PrivateFields.partOf;
import static dev.weir.kafka.connect.PrivateFields.wrongVersion;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.Function;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.requests.ProduceRequest;

/** Puts the rule of {@link SlowRequests} into {@link StockClients}. */
public final class SlowRequestHooks {
  private SlowRequestHooks() {}

  /** The producer must not have sent a record yet. */
  public static void install(
      KafkaProducer<?, ?> producer, Function<Metadata, SlowRequests.Check> check) {
    try {
      var network = (NetworkClient) partOf(producer, "sender", "client");
      install(network, check.apply((Metadata) partOf(producer, "metadata")));
      Object client =
          Proxy.newProxyInstance(
              KafkaClient.class.getClassLoader(),
              new Class<?>[] {KafkaClient.class},
              new LongWrites(network, field(ProduceRequest.Builder.class, "data")));
      Object sender = partOf(producer, "sender");
      field(sender.getClass(), "client").set(sender, client);
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  public static void install(
      KafkaConsumer<?, ?> consumer, Function<Metadata, SlowRequests.Check> check) {
    try {
      var network = (NetworkClient) partOf(consumer, "delegate", "client", "client");
      install(network, check.apply(StockClients.metadataOf(consumer)));
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  private static void install(NetworkClient network, SlowRequests.Check check)
      throws ReflectiveOperationException {
    int timeoutMs = (Integer) partOf(network, "defaultRequestTimeoutMs");
    var requests = new UnansweredRequests(network);
    ((PatientSelector) partOf(network, "selector"))
        .judgeBy(new SlowRequests(requests, check, timeoutMs, LateConnections.OF_THIS_PROCESS));
  }

  /** A mark that changes whenever a producer keeps a slow request. For any thread. */
  public static long lastKept(Producer<?, ?> producer) {
    try {
      return producer instanceof KafkaProducer
          ? ((PatientSelector) partOf(producer, "sender", "client", "selector")).lastKeptMs()
          : Long.MIN_VALUE;
    } catch (ReflectiveOperationException e) {
      throw wrongVersion(e);
    }
  }

  /** A producer tells brokers to time a write out when it would itself. This gives them longer. */
  private record LongWrites(NetworkClient network, Field data) implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      if (method.getName().equals("newClientRequest")
          && arguments[1] instanceof ProduceRequest.Builder write) {
        ((ProduceRequestData) data.get(write)).setTimeoutMs(SlowRequests.LONGEST_WRITE_MS);
      }
      try {
        return method.invoke(network, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }
  }
}
