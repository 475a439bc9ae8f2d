package dev.weir.lab.alternatives;

import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.core.wire.Out;
import dev.weir.lab.traffic.AdEvent;
import dev.weir.lab.traffic.Bursts;
import dev.weir.lab.traffic.EventWriter;
import dev.weir.lab.traffic.Load;
import dev.weir.lab.traffic.Traffic;
import dev.weir.query.JobFile;
import dev.weir.query.JsonDecoder;
import dev.weir.tap.Copy;
import dev.weir.tap.Tap;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;

/**
 * {@code weir bench in-producer}: the tap against summing exactly inside the producer, with no
 * Kafka around either. One producer sends a burst of the reference load at scale 0.0125.
 */
@Command(name = "in-producer", description = "Compare the tap's work with summing in the producer.")
public final class InProducerBench implements Runnable {

  private static final Job JOB = JobFile.parse(JobFile.defaultText());
  private static final Load LOAD = Load.reference(0.0125);
  private static final int ROUNDS = 5;
  private static final long FLUSH_MS = 100;
  private static final int EVENTS_PER_FLUSH = 50_000;

  /** Gets acknowledged events, and now and then says how many bytes it would publish. */
  private interface Design {
    void add(Sent event, long offset, long timeMs);

    long flush();
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Sent(int partition, byte[] key, byte[] value, int cost) {}

  @Override
  public void run() {
    List<Sent> events = events();
    System.out.println("ns an event, and bytes an event before compression, in each round");
    for (int round = 0; round < ROUNDS; round++) {
      time("tap", new Tapping(), events);
      time("sum, decoding", new Summing(true), events);
      time("sum, from the application's fields", new Summing(false), events);
      System.out.println();
    }
  }

  private static List<Sent> events() {
    Traffic traffic = new Traffic(LOAD, Bursts.NONE, Set.of(), 1);
    EventWriter writer = new EventWriter(traffic);
    AdEvent event = new AdEvent();
    List<Sent> events = new ArrayList<>();
    for (int number = 0; number < EVENTS_PER_FLUSH; number++) {
      traffic.describe(number, 0, event);
      events.add(
          new Sent(event.partition(), writer.key(event), writer.value(event), event.costMicros()));
    }
    return events;
  }

  private static void time(String name, Design design, List<Sent> events) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long[] ends = new long[LOAD.partitions()];
    long bytes = 0;
    for (long timeMs = 0; timeMs < JOB.windowMs(); timeMs += FLUSH_MS) {
      for (Sent event : events) {
        design.add(event, ends[event.partition()]++, timeMs);
      }
      bytes += design.flush();
    }
    long spentNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    long sent = Arrays.stream(ends).sum();
    System.out.printf(
        Locale.ROOT,
        "%-36s %6.0f ns %8.2f bytes%n",
        name,
        (double) spentNs / (double) sent,
        (double) bytes / (double) sent);
  }

  /** Its time includes making each answer, which is the work of Kafka in a real producer. */
  private static final class Tapping implements Design {
    private final Copy copy = new Copy();
    private final Tap tap = new Tap(false, 256 << 20);

    Tapping() {
      tap.begin(Terms.of(JOB, 1));
    }

    @Override
    public void add(Sent event, long offset, long timeMs) {
      var partition = new TopicPartition(JOB.topic(), event.partition());
      var saved =
          new RecordMetadata(
              partition, offset, 0, timeMs, event.key().length, event.value().length);
      var answer = new CompletableFuture<RecordMetadata>();
      tap.keep(copy.of(event.key(), event.value()), event.partition(), tap.transaction(), answer);
      answer.complete(saved);
    }

    @Override
    public long flush() {
      return tap.take().stream().map(Draft::seal).mapToLong(digest -> digest.length).sum();
    }
  }

  /** The design that lost. It answers one query, and the producer has to know which. */
  private static final class Summing implements Design {
    private final boolean decodes;
    private final JsonDecoder decoder = new JsonDecoder(JOB);
    private final Event fields = new Event(JOB.fields().size());
    private final int costField = JOB.summedFields().get(0);
    private final Map<ByteBuffer, long[]> sums = new HashMap<>();

    Summing(boolean decodes) {
      this.decodes = decodes;
    }

    @Override
    public void add(Sent event, long offset, long timeMs) {
      long[] countAndCost = sums.computeIfAbsent(ByteBuffer.wrap(event.key()), key -> new long[2]);
      countAndCost[0]++;
      countAndCost[1] += decodes ? decodedCost(event.value()) : event.cost();
    }

    private long decodedCost(byte[] value) {
      byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
      return decoder.decode(padded, 0, value.length, fields) == null ? fields.number(costField) : 0;
    }

    @Override
    public long flush() {
      Out out = new Out();
      sums.forEach(
          (key, sum) ->
              out.bytes(key.array(), key.arrayOffset(), key.limit()).number(sum[0]).number(sum[1]));
      sums.clear();
      return out.seal().length;
    }
  }
}
