package dev.weir.tap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A tap that needs no change of code: name this class last in {@code interceptor.classes}.
 *
 * <p>An interceptor sees events before they are serialized and hears nothing of commits. So it
 * works only with Kafka's own serializers for bytes and strings, and outside transactions; anywhere
 * else it stays off and says why. {@link TappedProducer} has neither limit, and costs less.
 *
 * <p>The one thing that Kafka (4.1 and later) shows at both a send and its acknowledgement is the
 * record's headers object, so the two are matched by its identity.
 */
public final class TapInterceptor implements ProducerInterceptor<Object, Object> {

  private static final Set<String> KNOWN_SERIALIZERS =
      Set.of(ByteArraySerializer.class.getName(), StringSerializer.class.getName());

  /** What it takes to remember a send, headers and all. */
  private static final int UNANSWERED_BYTES = 200;

  private record Identity(Headers headers) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Identity that && headers == that.headers;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(headers);
    }
  }

  private final Map<Identity, CompletableFuture<RecordMetadata>> unanswered =
      new ConcurrentHashMap<>();

  private final ThreadLocal<Copy> copies = ThreadLocal.withInitial(Copy::new);

  private long mostUnanswered;
  private Tap tap;
  private Courier courier;

  @Override
  public void configure(Map<String, ?> config) {
    Settings settings = new Settings(config);
    tap = new Tap(false, settings.memoryBytes());
    mostUnanswered = settings.memoryBytes() / 2 / UNANSWERED_BYTES;
    courier =
        Courier.start(
            settings,
            tap,
            new Partitioning(settings, topic -> 0),
            settings.objection().or(() -> objection(settings, config)));
  }

  static Optional<String> objection(Settings settings, Map<String, ?> config) {
    List<String> interceptors = classNames(config.get(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG));
    boolean knownBytes =
        KNOWN_SERIALIZERS.containsAll(classNames(config.get("key.serializer")))
            && KNOWN_SERIALIZERS.containsAll(classNames(config.get("value.serializer")))
            && config.keySet().stream().noneMatch(name -> name.endsWith("serializer.encoding"));
    if (settings.isTransactional()) {
      return Optional.of("an interceptor cannot see commits. Use TappedProducer.");
    } else if (!knownBytes) {
      return Optional.of("an interceptor cannot see what a serializer makes. Use TappedProducer.");
    } else if (interceptors.indexOf(TapInterceptor.class.getName()) != interceptors.size() - 1) {
      return Optional.of(
          "it must be last in interceptor.classes, or it would not see what is sent");
    }
    return Optional.empty();
  }

  /** A setting may be a class, a name, several names with commas, or a list of these. */
  private static List<String> classNames(Object setting) {
    if (setting instanceof List<?> list) {
      return list.stream().flatMap(item -> classNames(item).stream()).toList();
    }
    String names = setting instanceof Class<?> type ? type.getName() : String.valueOf(setting);
    return Arrays.stream(names.split(",", -1)).map(String::trim).toList();
  }

  @Override
  public ProducerRecord<Object, Object> onSend(ProducerRecord<Object, Object> record) {
    if (!tap.watches(record.topic())) {
      return record;
    }
    if (unanswered.size() >= mostUnanswered) {
      unanswered.clear(); // A send that fails early comes back with other headers, and stays here.
    }
    var answer = new CompletableFuture<RecordMetadata>();
    Copy copy = copies.get().of(bytes(record.key()), bytes(record.value()));
    tap.keep(copy, Partitioning.UNKNOWN, tap.transaction(), answer);
    copy.release();
    // A record of its own, since an application may send the same one many times.
    var own =
        new ProducerRecord<>(
            record.topic(),
            record.partition(),
            record.timestamp(),
            record.key(),
            record.value(),
            record.headers());
    unanswered.put(new Identity(own.headers()), answer);
    return own;
  }

  private static byte[] bytes(Object data) {
    return data instanceof String text ? text.getBytes(UTF_8) : (byte[]) data;
  }

  @Override
  public void onAcknowledgement(RecordMetadata metadata, Exception error, Headers headers) {
    var answer = unanswered.remove(new Identity(headers));
    if (answer != null) {
      answer.complete(error == null ? metadata : null);
    }
  }

  @Override
  public void close() {
    if (courier != null) {
      courier.close();
    }
  }
}
