package dev.weir.tap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.digest.Digest;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Rounds;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs without Jackson, the SQL parser or commons-math, as a tap in an application would. */
@SuppressWarnings("FutureReturnValueIgnored")
class TapTest {

  private static final Terms TERMS = terms(1);
  private static final long MEMORY = 1 << 20;
  private static final byte[] KEY = "c1".getBytes(UTF_8);

  private static Terms terms(long seed) {
    List<Field> fields =
        List.of(
            Field.text("campaign"),
            Field.integer("cost", 0, 1000),
            Field.text("site").asOptional());
    return new Terms(
        seed,
        "in",
        new Rounds(10_000, 200),
        fields,
        List.of(0),
        Optional.of('|'),
        List.of(1),
        true,
        2,
        1 / 64f);
  }

  private static Tap tap(boolean transactional) {
    Tap tap = new Tap(transactional, MEMORY);
    tap.begin(TERMS);
    return tap;
  }

  private static byte[] value(int cost) {
    return ("{\"cost\":" + cost + ",\"ad\":{\"cost\":999},\"campaign\":\"c1\"}").getBytes(UTF_8);
  }

  private static RecordMetadata saved(long offset, long timeMs, byte[] key, byte[] value) {
    return new RecordMetadata(
        new TopicPartition("in", 3), offset, 0, timeMs, key.length, value.length);
  }

  /** Sends an event to partition 3, and gives the means to answer it. */
  private static CompletableFuture<RecordMetadata> send(Tap tap, byte[] key, byte[] value) {
    var answer = new CompletableFuture<RecordMetadata>();
    tap.keep(new Copy().of(key, value), 3, tap.transaction(), answer);
    return answer;
  }

  private static void send(Tap tap, long from, long to, long timeMs) {
    for (long offset = from; offset < to; offset++) {
      send(tap, KEY, value(7)).complete(saved(offset, timeMs, KEY, value(7)));
      if (offset % 500 == 499) {
        tap.settle();
      }
    }
  }

  private static List<Digest> digests(Tap tap) {
    return tap.take().stream()
        .map(draft -> Digest.parse(draft.seal(), TERMS).orElseThrow())
        .toList();
  }

  private static List<String> ranges(Digest digest) {
    return digest.runs().stream().map(run -> run.from() + "-" + run.to()).toList();
  }

  private static Event fields(Digest.Events at) {
    Event event = new Event(TERMS.fields().size());
    at.fieldsTo(event);
    return event;
  }

  @Test
  void aDigestHasTheKeyAndSizeOfEveryEventAndTheFieldsOfAFew() {
    Tap tap = tap(false);
    for (int offset = 0; offset < 1000; offset++) {
      String site = offset % 2 == 0 ? "null" : "\"caf\\u00e9 " + offset + "\"";
      byte[] value =
          "{\"cost\":%d,\"site\":%s,\"campaign\":\"c1\"}".formatted(offset, site).getBytes(UTF_8);
      send(tap, KEY, value).complete(saved(offset, 5, KEY, value));
    }

    Digest.Events at = digests(tap).get(0).runs().get(0).events(0, Long.MAX_VALUE);
    int decoded = 0;
    for (int offset = 0; offset < 1000; offset++) {
      assertThat(at.next()).isTrue();
      assertThat(slice(at, at.keyStart(), at.keyLength())).isEqualTo(KEY);
      assertThat(at.size(1)).isEqualTo(offset);
      assertThat(at.isWhole()).isFalse();
      if (at.isDecoded()) {
        assertThat(fields(at).number(1)).isEqualTo(offset);
        assertThat(fields(at).text(2)).isEqualTo(offset % 2 == 0 ? null : "caf\u00e9 " + offset);
        decoded++;
      }
    }
    assertThat(at.next()).isFalse();
    assertThat(decoded).isBetween(5, 60);
  }

  @Test
  void anInvalidEventThatMightBeDrawnIsGivenWhole() {
    Tap tap = tap(false);
    byte[] cutShort = Arrays.copyOf(value(7), value(7).length - 1);
    for (int offset = 0; offset < 1000; offset++) {
      send(tap, KEY, cutShort).complete(saved(offset, 5, KEY, cutShort));
    }

    int wholes = 0;
    for (Digest.Events at = digests(tap).get(0).runs().get(0).events(0, 1000); at.next(); ) {
      assertThat(at.isDecoded()).isFalse();
      if (at.isWhole()) {
        assertThat(slice(at, at.valueStart(), at.valueLength())).isEqualTo(cutShort);
        wholes++;
      }
    }
    assertThat(wholes).isBetween(5, 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anArrayThatIsReusedCostsOneDigestAndIsCopiedFromThenOn(boolean isTheKey) {
    Tap tap = tap(false);
    for (int offset = 0; offset < 2000; offset++) {
      byte[] key = KEY.clone();
      byte[] value = value(7);
      var answer = send(tap, key, value);
      if (isTheKey) {
        key[1] = '2';
      } else {
        System.arraycopy(value(8), 0, value, 0, value.length);
      }
      answer.complete(saved(offset, offset / 1000 * TERMS.windowMs(), key, value));
      if (offset == 999) {
        assertThat(tap.take()).isEmpty();
      }
    }

    int decoded = 0;
    for (Digest.Events at = digests(tap).get(0).runs().get(0).events(1000, 2000); at.next(); ) {
      assertThat(slice(at, at.keyStart(), at.keyLength())).isEqualTo(KEY);
      assertThat(at.isDecoded() ? fields(at).number(1) : at.size(1)).isEqualTo(7);
      decoded += at.isDecoded() ? 1 : 0;
    }
    assertThat(decoded).isPositive();
  }

  @Test
  void aChangeToAnyByteOfADrawnEventIsNoticed() {
    byte[] sent = ("c1" + " ".repeat(150) + "{\"cost\":7,\"campaign\":\"c1\"}").getBytes(UTF_8);
    for (int changed = 0; changed < sent.length; changed++) {
      Tap tap = tap(false);
      send(tap, 0, 100, 5); // So that the key is known.
      tap.take();
      byte[] key = KEY.clone();
      byte[] value = Arrays.copyOfRange(sent, key.length, sent.length);
      send(tap, key, value).complete(saved(100, 10_000, key, value)); // A window's first is drawn.
      send(tap, 101, 400, 10_000);
      if (changed < key.length) {
        key[changed] ^= 1;
      } else {
        value[changed - key.length] ^= 1;
      }

      assertThat(tap.take()).as("byte " + changed).isEmpty();
    }
  }

  @Test
  void anApplicationMayReuseItsArraysInACallbackThatRunsBeforeSendReturns() {
    var bytes = new ByteArraySerializer();
    var noCourier = new Settings(Map.of("bootstrap.servers", "localhost:1", "acks", "1"));
    try (var producer = new TappedProducer<>(noCourier, bytes, bytes, Hasty::new)) {
      producer.tap.begin(TERMS);
      AtomicInteger heard = new AtomicInteger();
      for (int event = 0; event < 2000; event++) {
        if (event == 1000) {
          assertThat(producer.tap.take()).isEmpty();
        }
        byte[] value = value(7);
        var record = new ProducerRecord<>("in", 3, KEY, value);
        producer.send(
            record,
            (saved, error) -> {
              heard.incrementAndGet();
              Arrays.fill(value, (byte) ' ');
            });
      }

      assertThat(heard).hasValue(2000);
      Digest digest = digests(producer.tap).get(0);
      assertThat(ranges(digest)).containsExactly("1000-2000");
      int decoded = 0;
      for (Digest.Events at = digest.runs().get(0).events(1000, 2000); at.next(); ) {
        assertThat(at.size(1)).isEqualTo(7);
        assertThat(at.isWhole()).isFalse();
        decoded += at.isDecoded() ? 1 : 0;
      }
      assertThat(decoded).isPositive();
    }
  }

  /** Has saved each event, and called back, by the time that it returns. */
  private static final class Hasty extends MockProducer<byte[], byte[]> {
    private final Serializer<byte[]> keys;
    private final Serializer<byte[]> values;
    private long end;

    Hasty(Serializer<byte[]> keys, Serializer<byte[]> values) {
      this.keys = keys;
      this.values = values;
    }

    @Override
    public synchronized Future<RecordMetadata> send(
        ProducerRecord<byte[], byte[]> record, Callback callback) {
      byte[] key = keys.serialize(record.topic(), record.headers(), record.key());
      byte[] value = values.serialize(record.topic(), record.headers(), record.value());
      RecordMetadata saved = saved(end, end / 1000 * TERMS.windowMs(), key, value);
      end++;
      callback.onCompletion(saved, null);
      return CompletableFuture.completedFuture(saved);
    }
  }

  private static byte[] slice(Digest.Events at, int start, int length) {
    return Arrays.copyOfRange(at.buffer(), start, start + length);
  }

  @Test
  void digestsSplitAtWindowsAndLeaveOutOtherProducersOffsets() {
    Tap tap = tap(false);
    send(tap, 0, 500, 9_998);
    send(tap, 700, 900, 9_999);
    send(tap, 900, 1400, 10_000);

    assertThat(digests(tap).stream().map(TapTest::ranges))
        .containsExactly(List.of("0-500", "700-900"), List.of("900-1400"));
  }

  @Test
  void whatWasNotSavedAsCopiedIsLeftOut() {
    Tap tap = tap(false);
    send(tap, 0, 500, 5);
    send(tap, KEY, value(7)).completeExceptionally(new TimeoutException());
    send(tap, KEY, value(7)).complete(saved(-1, 5, KEY, value(7)));
    send(tap, KEY, value(7)).complete(saved(500, 5, KEY, value(77)));
    var elsewhere = new TopicPartition("other", 3);
    send(tap, KEY, value(7))
        .complete(new RecordMetadata(elsewhere, 500, 0, 5, KEY.length, value(7).length));

    assertThat(ranges(digests(tap).get(0))).containsExactly("0-500");
  }

  @Test
  void anEventThatFailsAtOnceIsNotTakenForAnotherThreadsThatFillsItsPlace() {
    Tap tap = tap(false);
    send(tap, 0, 100, 5);
    var failed = CompletableFuture.<RecordMetadata>failedFuture(new TimeoutException());
    tap.keep(new Copy().of(KEY, value(7)), 3, tap.transaction(), failed);
    send(tap, 101, 400, 5);

    assertThat(ranges(digests(tap).get(0))).containsExactly("0-100", "101-400");
  }

  @Test
  void fewAnswersOfOneThreadsBatchAreLookedAt() {
    Tap tap = new Tap(false, 64 * MEMORY);
    tap.begin(TERMS);
    AtomicInteger looks = new AtomicInteger();
    for (int event = 0; event < 6000; event++) {
      var answer =
          new CompletableFuture<RecordMetadata>() {
            @Override
            public RecordMetadata get() {
              looks.incrementAndGet();
              return join();
            }
          };
      tap.keep(new Copy().of(KEY, value(7)), 3, tap.transaction(), answer);
      answer.complete(saved(event + event / 2000, 5, KEY, value(7)));
    }

    assertThat(ranges(digests(tap).get(0))).containsExactly("0-2000", "2001-4001", "4002-6002");
    assertThat(looks).hasValueLessThan(120);
  }

  @Test
  void anEventIsDigestedOnceItsAnswerComesThoughLaterOnesCameFirst() {
    Tap tap = tap(false);
    var slow = send(tap, KEY, value(7));
    CompletableFuture.runAsync(() -> send(tap, 1, 500, 5)).join();
    tap.settle();
    slow.complete(saved(0, 5, KEY, value(7)));

    assertThat(ranges(digests(tap).get(0))).containsExactly("0-500");
  }

  @Test
  void aTransactionIsDigestedOnlyAfterItsCommit() {
    Tap tap = tap(true);
    send(tap, 0, 500, 5);
    var straggler = send(tap, KEY, value(7));
    tap.endTransaction(false);
    straggler.complete(saved(500, 5, KEY, value(7)));
    send(tap, 502, 1000, 6);
    assertThat(tap.take()).isEmpty();

    tap.endTransaction(true);

    assertThat(digests(tap).stream().map(TapTest::ranges)).containsExactly(List.of("502-1000"));
  }

  @Test
  void eventsThatFailGiveBackTheirRoom() {
    Tap tap = tap(false);
    var failed = CompletableFuture.<RecordMetadata>failedFuture(new TimeoutException());
    for (long bytes = 0; bytes < MEMORY; bytes += 1000) {
      tap.keep(new Copy().of(KEY, new byte[1000]), 3, tap.transaction(), failed);
      tap.settle();
    }
    send(tap, 0, 500, 5);

    assertThat(ranges(digests(tap).get(0))).containsExactly("0-500");
  }

  @Test
  void aPartitionThatIsNeverAnsweredDoesNotStarveTheOthers() {
    Tap tap = tap(false);
    for (int offset = 0; offset < 20_000; offset += 10) {
      tap.keep(new Copy().of(KEY, value(7)), 0, tap.transaction(), new CompletableFuture<>());
      send(tap, offset, offset + 10, 5);
      tap.settle();
    }

    assertThat(ranges(digests(tap).get(0))).containsExactly("0-20000");
  }

  @Test
  void whatIsSentWhileThereIsNoRoomIsLeftOut() {
    Tap tap = tap(false);
    for (int offset = 0; offset < 20_000; offset++) {
      send(tap, KEY, value(7)).complete(saved(offset, 5, KEY, value(7)));
    }

    assertThat(digests(tap).get(0).events()).isBetween(500, (int) (MEMORY / 2 / 170));
  }

  @Test
  void threadsThatShareAPartitionGiveEachEventItsOwnOffset() {
    Tap tap = new Tap(false, 256 * MEMORY);
    tap.begin(TERMS);
    AtomicInteger end = new AtomicInteger();
    Runnable sending =
        () -> {
          for (int i = 0; i < 2000; i++) {
            int offset = end.getAndIncrement();
            byte[] value = value(offset % 1000);
            send(tap, KEY, value).complete(saved(offset, 5, KEY, value));
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(sending, task -> new Thread(task).start()))
        .limit(24) // More than there are scribes.
        .toList()
        .forEach(thread -> await(thread, tap));

    int events = 0;
    for (Digest.Run run : digests(tap).stream().flatMap(one -> one.runs().stream()).toList()) {
      for (Digest.Events at = run.events(run.from(), run.to()); at.next(); events++) {
        assertThat(at.size(1)).isEqualTo(at.offset() % 1000);
        if (at.isDecoded()) {
          assertThat(fields(at).number(1)).isEqualTo(at.offset() % 1000);
        }
      }
    }
    assertThat(events).isBetween(end.get() / 2, end.get());
  }

  private static void await(CompletableFuture<Void> thread, Tap tap) {
    tap.settle();
    thread.join();
  }

  @Test
  void draftsStopGrowingWhenNobodyTakesThem() {
    Tap tap = tap(false);
    send(tap, 0, 500_000, 5);

    assertThat(tap.take().stream().mapToLong(Draft::bytes).sum()).isBetween(1L, MEMORY / 4);
  }

  @Test
  void outputGrowsByLittleMoreThanOutlinesInABurst() {
    Tap tap = tap(false);
    send(tap, 0, 1000, 5);
    tap.take();
    send(tap, 1000, 21_000, 6);

    assertThat(tap.take().get(0).seal().length).isLessThan(20_000 * 4 + 1000);
  }

  @Test
  void aFloodOfNewKeysIsNotWorthSending() {
    Tap tap = tap(false);
    for (int offset = 0; offset < 2000; offset++) {
      byte[] key = ("c" + offset).getBytes(UTF_8);
      send(tap, key, value(7)).complete(saved(offset, 5, key, value(7)));
    }

    assertThat(tap.take()).isEmpty();
  }

  @Test
  void damagedDigestsAndThoseOfOtherJobsAreRefused() {
    byte[] sound = sealed();
    assertThat(Digest.parse(sound, TERMS)).isPresent();
    assertThat(Digest.parse(sound, terms(2))).isEmpty();
    assertThat(Digest.parse(null, TERMS)).isEmpty();
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      assertThat(Digest.parse(flipped, TERMS)).isEmpty();
      assertThat(Digest.parse(Arrays.copyOf(sound, at), TERMS)).isEmpty();
    }
  }

  @Test
  void aDecodedValueOverItsCapIsRefused() {
    for (int cost : List.of(1000, 1001)) {
      Event fields = new Event(TERMS.fields().size());
      fields.setNumber(1, cost);
      Draft draft = new Draft(TERMS, 3, 1);
      int label = draft.key(KEY);
      draft.moveTo(0, 5);
      draft.decoded(draft.add(label, new double[] {1, 7}), label, fields);

      assertThat(Digest.parse(draft.seal(), TERMS).isPresent()).isEqualTo(cost == 1000);
    }
  }

  @Test
  void nonsenseUnderAGoodChecksumIsRefusedOrSafeToRead() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] sound = sealed();
    int refused = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = sound.clone();
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        int at = random.nextInt(random.nextBoolean() ? 24 : bytes.length);
        Arrays.fill(
            bytes, at, Math.min(bytes.length, at + random.nextInt(1, 10)), (byte) random.nextInt());
      }
      CRC32C crc = new CRC32C();
      crc.update(bytes, 0, bytes.length - 4);
      ByteBuffer.wrap(bytes)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(bytes.length - 4, (int) crc.getValue());
      Optional<Digest> parsed = Digest.parse(bytes, TERMS);
      refused += parsed.isEmpty() ? 1 : 0;
      parsed.ifPresent(digest -> digest.runs().forEach(TapTest::assertInBounds));
    }
    assertThat(refused).isBetween(1000, 19_000);
  }

  private static void assertInBounds(Digest.Run run) {
    for (Digest.Events at = run.events(run.from(), run.to()); at.next(); ) {
      int end = Math.max(at.keyStart() + at.keyLength(), at.valueStart() + at.valueLength());
      if (end + 32 > at.buffer().length || at.size(1) < 0 || at.size(1) > 1000) {
        throw new AssertionError("Out of bounds at offset " + at.offset());
      }
      if (at.isDecoded()) {
        assertThat(fields(at).number(1)).isBetween(0L, 1000L);
      }
    }
  }

  private static byte[] sealed() {
    Tap tap = tap(false);
    send(tap, 0, 100, 5);
    byte[] noKey = {}; // So that some are given whole.
    for (int offset = 100; offset < 110; offset++) {
      send(tap, noKey, value(7)).complete(saved(offset, 5, noKey, value(7)));
    }
    send(tap, 200, 300, 6);
    return tap.take().get(0).seal();
  }
}
