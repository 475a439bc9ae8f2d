package dev.weir.lab.alternatives.merger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.Partial;
import dev.weir.engine.JobManifest;
import dev.weir.engine.merge.ResultJson;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.TopicNames;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;

/**
 * Hosts one shard's {@link Merger} in a Streams task. The store holds the ledger and the partials
 * of unpublished windows, so whoever inherits the task can rebuild the merger from it.
 *
 * <p>Streams fences a zombie only when it commits an input offset, so a result is published only
 * while a record is being processed. Usually that is the window's last partial. When time alone
 * makes a window due, the punctuator publishes nothing and asks for a tick.
 */
final class StreamsMergerProcessor
    implements Processor<byte[], byte[], byte[], StreamsMergerProcessor.Output> {

  /** The key under which either design names a shard's publisher in the ledger topic. */
  static final String PUBLISHER_KEY = "publisher";

  private static final String STORE = "pending";
  private static final String MERGE = "merge";

  /** Every other key in the store is the offset of a partial. */
  private static final long LEDGER = Long.MAX_VALUE;

  private static final Duration WATCH = Duration.ofMillis(20);
  private static final long TICK_FRESH_MS = 200;
  private static final int ROOM = 25_000;
  private static final long MAX_BYTES = 64 << 20;

  /** A value for a shard's own partition of some topic. */
  record Output(int shard, Bytes value) {}

  private final String node;
  private final CompiledJob compiled;
  private final JobManifest manifest;
  private final TopicNames topics;
  private final TickWriter ticker;

  private ProcessorContext<byte[], Output> context;
  private KeyValueStore<Long, byte[]> store;
  private Merger merger;
  private int shard;
  private long nextTickMs;
  private boolean announced;

  private StreamsMergerProcessor(
      String node, CompiledJob compiled, JobManifest manifest, TickWriter ticker) {
    this.node = node;
    this.compiled = compiled;
    this.manifest = manifest;
    this.ticker = ticker;
    topics = new TopicNames(compiled.job().namespace());
  }

  @SuppressWarnings("removal") // A partitioner's only abstract method is the deprecated one.
  static Topology topology(
      String node, CompiledJob compiled, JobManifest manifest, TickWriter ticker) {
    TopicNames topics = new TopicNames(compiled.job().namespace());
    var bytes = Serdes.ByteArray();
    Topology topology =
        new Topology()
            .addSource("partials", bytes.deserializer(), bytes.deserializer(), topics.partials())
            .addProcessor(
                MERGE,
                () -> new StreamsMergerProcessor(node, compiled, manifest, ticker),
                "partials")
            .addStateStore(
                Stores.keyValueStoreBuilder(
                    Stores.inMemoryKeyValueStore(STORE), Serdes.Long(), bytes),
                MERGE);
    for (String topic :
        List.of(topics.results(), topics.decisions(), topics.plan(), topics.ledger())) {
      topology.<byte[], Output>addSink(
          topic,
          topic,
          bytes.serializer(),
          (to, output) -> output.value().get(),
          (to, key, output, partitions) -> Optional.of(Set.of(output.shard())),
          MERGE);
    }
    return topology;
  }

  @Override
  public void init(ProcessorContext<byte[], Output> taskContext) {
    context = taskContext;
    store = context.getStateStore(STORE);
    shard = context.taskId().partition();
    announced = false;
    byte[] saved = store.get(LEDGER);
    merger =
        new Merger(
            compiled,
            new Merger.Settings(shard, false, ROOM, MAX_BYTES),
            saved == null
                ? PublicationLedger.startingAt(manifest.firstWindowMs())
                : PublicationLedger.parse(saved).orElseThrow(),
            ticker.inputPartitions(),
            ManagementFactory.getRuntimeMXBean().getStartTime()); // An heir is owed no grace.
    long nowMs = System.currentTimeMillis();
    merger.wasInterrupted(nowMs);
    try (var partials = store.range(0L, LEDGER - 1)) {
      partials.forEachRemaining(
          each -> merger.accept(Partial.parse(each.value).orElseThrow(), each.key, nowMs));
    }
    tickIfDue(nowMs);
    context.schedule(WATCH, PunctuationType.WALL_CLOCK_TIME, this::tickIfDue);
  }

  private void tickIfDue(long nowMs) {
    if (nowMs >= nextTickMs && merger.due(nowMs, nowMs).isPresent()) {
      nextTickMs = nowMs + TICK_FRESH_MS / 2;
      ticker.tick(shard);
    }
  }

  @Override
  public void process(Record<byte[], byte[]> record) {
    long nowMs = System.currentTimeMillis();
    boolean isTick = TickWriter.isTick(record.key());
    if (!isTick) {
      Partial.parse(record.value()).ifPresent(partial -> keep(partial, record.value(), nowMs));
    }
    merger.inputHas(ticker.inputPartitions());
    merger.due(nowMs, isTick ? record.timestamp() : 0).ifPresent(this::publish);
  }

  private void keep(Partial partial, byte[] bytes, long nowMs) {
    long offset = context.recordMetadata().orElseThrow().offset();
    merger.accept(partial, offset, nowMs);
    store.put(offset, bytes);
  }

  private void publish(long windowMs) {
    Merger.Draft draft = merger.draft(windowMs);
    // Streams allows no last look at the clock before it commits, so look after the slow part.
    MergeDecision decision = merger.decide(draft, System.currentTimeMillis());
    List<byte[]> results = render(draft, decision);
    MergeDecision latest = merger.decide(draft, System.currentTimeMillis());
    if (!latest.equals(decision)) {
      decision = latest;
      results = render(draft, decision);
    }
    results.forEach(result -> send(topics.results(), null, result));
    send(topics.decisions(), TopicNames.resultKey(), decision.toBytes());
    if (!announced) {
      announced = true;
      send(topics.ledger(), PUBLISHER_KEY.getBytes(UTF_8), node.getBytes(UTF_8));
    }
    // If the commit fails, Streams drops this task and starts it again from the store.
    PublicationLedger ledger = merger.ledgerWith(windowMs);
    merger.settle(ledger, System.currentTimeMillis());
    save(ledger);
    send(topics.plan(), new byte[1], merger.plan().toBytes());
    context.commit();
  }

  private List<byte[]> render(Merger.Draft draft, MergeDecision decision) {
    return ResultJson.records(compiled.job(), manifest.shards(), draft.result(), decision.late());
  }

  private void save(PublicationLedger ledger) {
    store.put(LEDGER, ledger.toBytes());
    List<Long> spent = new ArrayList<>();
    try (var partials = store.range(0L, Math.max(0, ledger.resumeOffset() - 1))) {
      partials.forEachRemaining(each -> spent.add(each.key));
    }
    spent.stream().filter(offset -> offset < ledger.resumeOffset()).forEach(store::delete);
  }

  private void send(String topic, byte[] key, byte[] value) {
    var record =
        new Record<>(key, new Output(shard, Bytes.wrap(value)), context.currentSystemTimeMs());
    record.headers().add(JobIdHeader.NAME, manifest.id().getBytes(StandardCharsets.US_ASCII));
    context.forward(record, topic);
  }
}
