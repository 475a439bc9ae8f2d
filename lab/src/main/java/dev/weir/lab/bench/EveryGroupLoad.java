package dev.weir.lab.bench;

import static dev.weir.kafka.KafkaFutures.await;
import static dev.weir.tools.traffic.GeneratedAdEvent.REGIONS;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.produce.ProduceConnection;
import dev.weir.tools.generate.InputTopicSpec;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.EventWriter;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Ad events with spread keys, in which every group has an event in each window and the other events
 * follow Zipf's law. It sends the same two windows' batches over and over, and knows the truth from
 * their acknowledgements. A group's number is its campaign's times the regions, plus its region.
 */
final class EveryGroupLoad implements AutoCloseable {

  static final long WINDOW_MS = 10_000;

  /** Spend, impressions and clicks. */
  static final int SUMS = 3;

  private static final int BATCH_EVENTS = 500;
  private static final int SENDERS = 4;

  /** A load that is further behind than this does not catch up. */
  private static final long MOST_BEHIND_NS = 500_000_000;

  /** A prime, which scatters ranks over the groups. */
  private static final long SCATTER = 1_000_000_007;

  /** By event, its cost and the place in a window's sums of the count that it adds to. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Batch(ByteBuffer bytes, int[] counts, int[] costs) {}

  private record Turn(int batch, long dueNs) {}

  private final int groups;
  private final long eventsInWindow;
  private final List<Batch> pool;
  private final Map<Long, AtomicIntegerArray> copiesByWindow = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(SENDERS);
  private final List<Future<Void>> senders = new ArrayList<>();
  private volatile double eventsPerSecond;
  private Turn last = new Turn(-1, Long.MIN_VALUE);

  EveryGroupLoad(int groups, int calmEventsPerSecond) {
    this.groups = groups;
    eventsPerSecond = calmEventsPerSecond;
    eventsInWindow = calmEventsPerSecond * WINDOW_MS / 1000;
    Traffic traffic =
        new Traffic(BaseLoad.reference(1), BurstSchedule.NONE, Set.of(Scenario.SPREAD_KEYS), 1);
    pool =
        IntStream.range(0, (int) Math.ceil(2.0 * (double) eventsInWindow / BATCH_EVENTS))
            .parallel()
            .mapToObj(number -> pack(number, traffic))
            .toList();
  }

  /** The group with the most events has the rank 0. */
  int groupAt(long rank) {
    return (int) (rank * SCATTER % groups);
  }

  private Batch pack(int number, Traffic traffic) {
    var random = new SplittableRandom(number);
    var writer = new EventWriter(traffic);
    var event = new GeneratedAdEvent();
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    int[] counts = new int[BATCH_EVENTS];
    int[] costs = new int[BATCH_EVENTS];
    for (int i = 0; i < BATCH_EVENTS; i++) {
      long nth = (long) number * BATCH_EVENTS + i;
      long inTurn = nth * groups / eventsInWindow;
      boolean isItsTurn = (nth + 1) * groups / eventsInWindow > inTurn;
      long drawn = (long) ((Math.pow(2.0 * groups + 1, random.nextDouble()) - 1) / 2);
      int group = groupAt(isItsTurn ? inTurn : drawn);
      traffic.describe(nth, 0, event);
      event.moveTo(group / REGIONS.size(), group % REGIONS.size());
      keys.add(writer.key(event));
      values.add(writer.value(event));
      counts[i] = SUMS * group + (event.click() ? 2 : 1);
      costs[i] = event.costMicros();
    }
    return new Batch(
        ProduceConnection.pack(keys, values, System.currentTimeMillis()), counts, costs);
  }

  /** Creates the topic, and begins to send at the calm rate. */
  void start(KafkaSettings kafka, InputTopicSpec topic) throws InterruptedException {
    topic.ensure(kafka);
    try (Admin admin = kafka.admin()) {
      var described = await(admin.describeTopics(List.of(topic.name())).allTopicNames());
      for (int i = 0; i < SENDERS; i++) {
        senders.add(
            threads.submit(() -> send(topic.name(), described.get(topic.name()).partitions())));
      }
    }
  }

  void sendAt(double newEventsPerSecond) {
    eventsPerSecond = newEventsPerSecond;
  }

  private synchronized Turn nextTurn() {
    long fromNs = Math.max(last.dueNs(), System.nanoTime() - MOST_BEHIND_NS);
    long dueNs = fromNs + (long) (BATCH_EVENTS * 1e9 / eventsPerSecond);
    last = new Turn((last.batch() + 1) % pool.size(), dueNs);
    return last;
  }

  private Void send(String topic, List<TopicPartitionInfo> partitions) throws IOException {
    var random = new SplittableRandom();
    Map<Integer, ProduceConnection> connections = new HashMap<>();
    try {
      while (!threads.isShutdown()) {
        Turn turn = nextTurn();
        LockSupport.parkNanos(turn.dueNs() - System.nanoTime());
        TopicPartitionInfo to = partitions.get(random.nextInt(partitions.size()));
        if (!connections.containsKey(to.partition())) {
          connections.put(to.partition(), new ProduceConnection(to.leader(), topic));
        }
        long stampMs =
            connections
                .get(to.partition())
                .send(Map.of(to.partition(), pool.get(turn.batch()).bytes()))
                .get(to.partition());
        copiesIn(stampMs - stampMs % WINDOW_MS).incrementAndGet(turn.batch());
      }
      return null;
    } finally {
      for (ProduceConnection connection : connections.values()) {
        connection.close();
      }
    }
  }

  private AtomicIntegerArray copiesIn(long windowMs) {
    return copiesByWindow.computeIfAbsent(windowMs, any -> new AtomicIntegerArray(pool.size()));
  }

  /** Each group's {@link #SUMS} in a window that ended some time ago. */
  long[] truth(long windowMs) throws ExecutionException, InterruptedException {
    for (Future<Void> sender : senders) {
      if (sender.isDone()) {
        sender.get(); // Throws what it died of.
      }
    }
    long[] sums = new long[SUMS * groups];
    AtomicIntegerArray copies = copiesIn(windowMs);
    for (int number = 0; number < pool.size(); number++) {
      Batch batch = pool.get(number);
      long times = copies.get(number);
      for (int i = 0; times > 0 && i < BATCH_EVENTS; i++) {
        sums[batch.counts()[i]] += times;
        sums[batch.counts()[i] / SUMS * SUMS] += times * batch.costs()[i];
      }
    }
    return sums;
  }

  /** Stops sending. The truth can still be asked for. */
  void stop() throws InterruptedException {
    threads.shutdown();
    threads.awaitTermination(1, TimeUnit.MINUTES);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
