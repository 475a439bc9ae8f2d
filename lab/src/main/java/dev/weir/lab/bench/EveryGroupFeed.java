package dev.weir.lab.bench;

import static dev.weir.lab.bench.EveryGroupLoad.SUMS;
import static dev.weir.tools.traffic.GeneratedAdEvent.REGIONS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.core.merge.ResultRows;
import dev.weir.engine.block.ResultBlock;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the pacing job's results as a user's program would: on one thread, through a stock
 * consumer, and every row's numbers as they come. It reads JSON rows if there are any, and blocks
 * otherwise.
 */
final class EveryGroupFeed implements AutoCloseable {

  private static final Duration POLL = Duration.ofMillis(200);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final int groups;
  private final Map<Long, EveryGroupAnswer> open = new HashMap<>();
  private final Queue<EveryGroupAnswer> whole = new ConcurrentLinkedQueue<>();
  private final Set<Long> closed = ConcurrentHashMap.newKeySet();
  private final Set<Long> markedLate = ConcurrentHashMap.newKeySet();
  private final FutureTask<Void> task;
  private EveryGroupAnswer latest;

  /** Made between closes, as a user's program would have its table ready. */
  private final Queue<EveryGroupAnswer> spare = new ConcurrentLinkedQueue<>();

  // The record in hand.
  private String text;
  private int at;

  /** The topic need not exist yet. */
  EveryGroupFeed(KafkaSettings kafka, String topic, int groups) {
    this.groups = groups;
    task = new FutureTask<>(() -> follow(kafka, topic));
    Thread thread = new Thread(task, "follow-" + topic);
    thread.setDaemon(true);
    thread.start();
  }

  /** The next window of which every shard has been read, or null. */
  EveryGroupAnswer poll() throws ExecutionException, InterruptedException {
    if (task.isDone()) {
      task.get(); // Throws what it died of.
    }
    if (spare.isEmpty()) {
      spare.add(new EveryGroupAnswer(groups));
    }
    return whole.poll();
  }

  boolean hasLateMark(long windowMs) {
    return markedLate.contains(windowMs);
  }

  private Void follow(KafkaSettings kafka, String topic) throws IOException, InterruptedException {
    var consumer =
        kafka.consumer(
            Map.of("fetch.max.wait.ms", 100, "max.poll.records", 5000, "receive.buffer.bytes", -1));
    try {
      while (!consumer.listTopics().containsKey(topic)) {
        Thread.sleep(POLL.toMillis());
      }
      List<TopicPartition> shards =
          consumer.partitionsFor(topic).stream()
              .map(shard -> new TopicPartition(topic, shard.partition()))
              .toList();
      consumer.assign(shards);
      consumer.seekToBeginning(shards);
      while (true) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
          take(record);
        }
      }
    } finally {
      Thread.interrupted(); // A consumer will not close on a thread that is interrupted.
      KafkaSettings.closeNow(consumer);
    }
  }

  private void take(ConsumerRecord<byte[], byte[]> record) throws IOException {
    text = new String(record.value(), ISO_8859_1);
    at = 0;
    long windowMs = (long) numberAfter("\"window_start\":");
    if (RecordKind.LATE.isOf(record.value())) {
      markedLate.add(windowMs);
    } else if (BlockHeader.standsForRows(record.value())) {
      takeBlock(answer(windowMs), ResultBlock.in(record).orElseThrow().published().columns());
    } else if (!RecordKind.WINDOW.isOf(record.value())) {
      takeRow(answer(windowMs));
    } else if (answer(windowMs).close(JSON.readTree(text), record.timestamp())) {
      closed.add(windowMs);
      whole.add(open.remove(windowMs));
      latest = null;
    }
  }

  private EveryGroupAnswer answer(long windowMs) {
    if (latest == null || latest.windowMs() != windowMs) {
      if (closed.contains(windowMs)) {
        throw new IllegalStateException("A final result was added to: " + text);
      }
      latest = open.computeIfAbsent(windowMs, any -> emptyAnswer().of(windowMs));
    }
    return latest;
  }

  private EveryGroupAnswer emptyAnswer() {
    return spare.isEmpty() ? new EveryGroupAnswer(groups) : spare.remove();
  }

  /** It relies on the order of a row's members, since a parser would take longer than the close. */
  private void takeRow(EveryGroupAnswer answer) {
    int campaign = (int) numberAfter("\"campaign_id\":\"c");
    int group = groupOf(campaign, skipPast("\"region\":\""));
    answer.list(group);
    for (int measure = 0; measure < SUMS; measure++) {
      answer.bound(
          group, measure, numberAfter("estimate\":"), numberAfter("w\":"), numberAfter("h\":"));
    }
  }

  private void takeBlock(EveryGroupAnswer answer, ResultRows rows) {
    text = new String(rows.names().buffer(), ISO_8859_1);
    for (int row = 0; row < rows.size(); row++) {
      at = rows.names().start(row);
      int campaign = (int) numberAfter("c");
      int group = groupOf(campaign, at + 1);
      answer.list(group);
      for (int m = 0; m < SUMS; m++) {
        answer.bound(group, m, rows.estimate(row, m), rows.low(row, m), rows.high(row, m));
      }
    }
  }

  private int groupOf(int campaign, int regionStart) {
    int region = 0;
    while (!text.startsWith(REGIONS.get(region), regionStart)) {
      region++;
    }
    return campaign * REGIONS.size() + region;
  }

  private int skipPast(String piece) {
    at = text.indexOf(piece, at) + piece.length();
    return at;
  }

  /** Null is taken for an open bound. */
  private double numberAfter(String piece) {
    int from = skipPast(piece);
    long digits = 0;
    for (char next; (next = text.charAt(at)) >= '0' && next <= '9'; at++) {
      digits = 10 * digits + next - '0';
    }
    if (at > from && text.charAt(at) != '.') {
      return (double) digits;
    }
    while (text.charAt(at) != ',' && text.charAt(at) != '}') {
      at++;
    }
    return text.startsWith("null", from)
        ? Double.POSITIVE_INFINITY
        : NumberInput.parseDouble(text.substring(from, at), true);
  }

  @Override
  public void close() {
    task.cancel(true);
  }
}
