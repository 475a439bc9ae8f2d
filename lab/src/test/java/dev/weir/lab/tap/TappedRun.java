package dev.weir.lab.tap;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Plan;
import dev.weir.core.control.Plans;
import dev.weir.core.control.Ruling;
import dev.weir.core.control.Usage;
import dev.weir.core.digest.Digest;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.merge.Answering;
import dev.weir.core.merge.OutlierMemory;
import dev.weir.core.merge.Planner;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Tiling;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.core.sample.Trail;
import dev.weir.lab.traffic.AdEvent;
import dev.weir.lab.traffic.EventWriter;
import dev.weir.lab.traffic.Traffic;
import dev.weir.query.JsonDecoder;
import dev.weir.tap.Copy;
import dev.weir.tap.Tap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Real taps, a real reader and a real planner, around a log in memory and a clock that is made up.
 */
final class TappedRun {

  /** What becomes of a digest between a tap and the reader. */
  interface Post {
    Post SOUND = (producer, nowMs, digest) -> List.of(new Letter(digest, 0));

    List<Letter> carry(int producer, long nowMs, byte[] digest);
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Letter(byte[] digest, long delayMs) {}

  static final long START_MS = 1_000_000;

  private static final long STEP_MS = 20;
  private static final int ROOM = 1 << 16;

  final List<Scanner.Output> outputs = new ArrayList<>();
  final List<Result> results = new ArrayList<>();
  long inputBytes;
  long digestBytes;

  /** When the log was last read before the last partition closed its window. */
  long fetchedBeforeCloseMs;

  private final Layout layout;
  private final Job job;
  private final Traffic traffic;
  private final EventWriter writer;
  private final Terms terms;
  private final Scanner.Setup scanning;
  private final Reader reader;
  private final Planner planner;
  private final Copy copy = new Copy();
  private final List<Tap> taps;
  private final List<List<MemoryBatch>> log;
  private final TreeMap<Long, List<byte[]>> inTransit = new TreeMap<>();
  private final SplittableRandom random;
  private long nowMs = START_MS;
  private long fetchedMs;
  private LongPredicate isStalled = timeMs -> false;

  TappedRun(Job job, Traffic traffic, int producers, long seed, LongFunction<Budget> budgetAt) {
    this(job, traffic, producers, seed, budgetAt, 64 << 20);
  }

  TappedRun(
      Job job,
      Traffic traffic,
      int producers,
      long seed,
      LongFunction<Budget> budgetAt,
      long tapBytes) {
    this.job = job;
    this.traffic = traffic;
    layout = new Layout(job);
    writer = new EventWriter(traffic);
    random = new SplittableRandom(seed);
    terms = Terms.parse(Terms.of(job, seed).toBytes()).orElseThrow();
    scanning = new Scanner.Setup(layout, new JsonDecoder(job), seed, 1, (p, o, why) -> {});
    Controller controller = new Scripted(() -> budgetAt.apply(nowMs - START_MS));
    Reader.Outbox outbox = (output, checkpoint) -> receive(output);
    reader =
        new Reader(
            new Reader.Setup(scanning, controller, false, outbox, random::nextLong, () -> 0));
    planner = new Planner(layout);
    taps = Stream.generate(() -> new Tap(false, tapBytes)).limit(producers).toList();
    taps.forEach(tap -> tap.begin(terms));
    log =
        Stream.<List<MemoryBatch>>generate(ArrayList::new)
            .limit(traffic.load().partitions())
            .toList();
    partitions().forEach(p -> reader.assign(p, new Checkpoint(START_MS, 0, true, START_MS)));
  }

  /** Has the reader hear of events between two times, and read none. */
  TappedRun stalling(long fromMs, long toMs) {
    isStalled = timeMs -> timeMs >= fromMs && timeMs < toMs;
    return this;
  }

  /** Runs until so many windows have results. */
  TappedRun play(int windows, Post post) {
    for (; results.size() < windows; nowMs += STEP_MS) {
      if (nowMs > START_MS + (results.size() + 1) * job.windowMs() + job.deadlineMs() / 2) {
        throw new AssertionError("Window " + results.size() + " was not read in time");
      }
      produce();
      if (terms.rounds().nextPublishMs(nowMs - STEP_MS) <= nowMs) {
        publish(post);
      }
      if (nowMs % Reader.TICK_MS == 0) {
        reader.tick(nowMs, 1);
      }
      while (!inTransit.isEmpty() && inTransit.firstKey() <= nowMs) {
        for (byte[] bytes : inTransit.pollFirstEntry().getValue()) {
          Digest.parse(bytes, terms).ifPresent(digest -> reader.shelve(digest, nowMs));
        }
      }
      if (terms.rounds().isFetchDue(nowMs - STEP_MS, nowMs)) {
        reader.digests().heard(nowMs, Set.of());
        reader.liveToRead(nowMs).forEach(this::vouch);
      }
      if (!isStalled.test(nowMs - START_MS)) {
        reader.followDigests(nowMs).forEach(this::read);
      }
      merge();
    }
    return this;
  }

  Reader.Stats stats() {
    return reader.stats();
  }

  /** In each step, every producer writes a batch to every partition. */
  private void produce() {
    long from = traffic.eventsBefore(nowMs - START_MS);
    long to = traffic.eventsBefore(nowMs - START_MS + STEP_MS);
    AdEvent event = new AdEvent();
    for (int producer = 0; producer < taps.size(); producer++) {
      TreeMap<Integer, List<MemoryBatch.Sent>> batches = new TreeMap<>();
      for (long number = from + producer; number < to; number += taps.size()) {
        traffic.describe(number, nowMs - START_MS, event);
        byte[] key = writer.key(event);
        byte[] value = writer.value(event);
        var batch = batches.computeIfAbsent(event.partition(), p -> new ArrayList<>());
        MemoryBatch.Sent sent = MemoryBatch.Sent.of(key, value);
        var saved =
            new RecordMetadata(
                new TopicPartition(job.topic(), event.partition()),
                end(event.partition()),
                batch.size(),
                nowMs,
                sent.keyLength(),
                sent.valueLength());
        Tap tap = taps.get(producer);
        var answer = new CompletableFuture<RecordMetadata>();
        tap.keep(copy.of(key, value), event.partition(), tap.transaction(), answer);
        answer.complete(saved);
        inputBytes += sent.keyLength() + sent.valueLength();
        batch.add(sent);
      }
      batches.forEach((p, batch) -> log.get(p).add(new MemoryBatch(end(p), nowMs, batch)));
      taps.get(producer).settle();
    }
  }

  private void publish(Post post) {
    for (int producer = 0; producer < taps.size(); producer++) {
      for (Draft draft : taps.get(producer).take()) {
        byte[] digest = draft.seal();
        digestBytes += digest.length;
        for (Letter letter : post.carry(producer, nowMs - START_MS, digest)) {
          inTransit
              .computeIfAbsent(nowMs + letter.delayMs(), t -> new ArrayList<>())
              .add(letter.digest());
        }
      }
    }
  }

  private void vouch(Cursor cursor) {
    long end = end(cursor.partition());
    long until =
        batches(cursor.partition(), cursor.position(), end).stream()
            .filter(batch -> batch.timestampMs() >= cursor.windowEndMs())
            .mapToLong(MemoryBatch::baseOffset)
            .findFirst()
            .orElse(end);
    cursor.sawEnd(end, nowMs);
    cursor.vouch(cursor.windowMs(), until, end);
  }

  /** What the engine's two feeds do. */
  private void read(Cursor cursor) {
    long end = end(cursor.partition());
    if (!reader.expectsDigests(cursor) || reader.digests().needsLog(cursor, nowMs)) {
      fetchedMs = nowMs;
      reader.deliver(cursor, batches(cursor.partition(), cursor.position(), end), nowMs);
    }
    cursor.provenEnd(end, nowMs);
  }

  private void receive(Scanner.Output output) {
    outputs.add(output);
    if (output.trail().span().closes()) {
      fetchedBeforeCloseMs = fetchedMs - START_MS;
    }
  }

  private void merge() {
    long windowMs = START_MS + results.size() * job.windowMs();
    List<Tiling> tilings = partitions().mapToObj(p -> Tiling.of(partials(windowMs, p))).toList();
    if (tilings.stream().allMatch(Tiling::isFinished)) {
      WindowSums sums = new WindowSums(layout, tilings, ROOM);
      results.add(
          Answering.result(layout, windowMs, 0, sums, planner.doubts(sums, OutlierMemory.EMPTY)));
      Plan plan = Plan.parse(planner.learn(sums).toBytes()).orElseThrow();
      reader.follow(new Plans(layout, 1).with(0, plan), 0);
      taps.forEach(tap -> tap.follow(0, plan));
    }
  }

  private List<Partial> partials(long windowMs, int partition) {
    return outputs.stream()
        .map(output -> output.partials().get(0))
        .filter(one -> one.span().windowMs() == windowMs && one.span().partition() == partition)
        .toList();
  }

  /** A span made again from its trail and the log, with no digest. */
  Scanner.Output replay(Trail trail) {
    Span span = trail.span();
    Scanner scanner = new Scanner(scanning, span.partition());
    scanner.begin(Trail.parse(trail.toBytes()).orElseThrow());
    batches(span.partition(), span.from(), span.to())
        .forEach(batch -> trail.replay(batch, scanner));
    return scanner.finish(span);
  }

  /** A window's answers with nothing shed anywhere, by the log's timestamps alone. */
  Result exact(long windowMs, Job unbounded) {
    Layout roomy = new Layout(unbounded);
    List<Tiling> tilings = new ArrayList<>();
    for (int partition = 0; partition < log.size(); partition++) {
      Scanner scanner =
          new Scanner(
              new Scanner.Setup(roomy, new JsonDecoder(unbounded), 0, 1, scanning.rejects()),
              partition);
      scanner.begin(windowMs, 0, ROOM, new Plans(roomy, 1));
      log.get(partition).stream()
          .filter(batch -> job.windowOf(batch.timestampMs()) == windowMs)
          .forEach(batch -> scanner.offer(batch, Budget.EXACT));
      Span span = new Span(0, windowMs, partition, 0, 0, true, true, false);
      tilings.add(Tiling.of(scanner.finish(span).partials()));
    }
    WindowSums sums = new WindowSums(roomy, tilings, ROOM);
    return Answering.result(
        roomy, windowMs, 0, sums, new Planner(roomy).doubts(sums, OutlierMemory.EMPTY));
  }

  private List<MemoryBatch> batches(int partition, long from, long to) {
    return log.get(partition).stream()
        .filter(b -> b.nextOffset() > from && b.baseOffset() < to)
        .toList();
  }

  private long end(int partition) {
    List<MemoryBatch> batches = log.get(partition);
    return batches.isEmpty() ? 0 : batches.get(batches.size() - 1).nextOffset();
  }

  private IntStream partitions() {
    return IntStream.range(0, log.size());
  }

  private record Scripted(Supplier<Budget> budgets) implements Controller {
    @Override
    public void tick(Load load, Usage usage) {}

    @Override
    public Ruling ruling() {
      return Ruling.of(budgets.get(), true);
    }
  }
}
