package dev.weir.gateway.log;

import dev.weir.engine.NodeStatus;
import dev.weir.engine.kafka.Json;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.gateway.store.Cluster;
import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/** Reads the results and status topics from their start. Commit times are approximated. */
public final class Follower implements AutoCloseable {

  private final Thread thread;
  private volatile boolean current;

  public Follower(
      KafkaSettings kafka, Store store, Cluster cluster, double rebuildCpus, Runnable onWindow) {
    thread = new Thread(() -> follow(kafka, store, cluster, onWindow), "weir-results");
  }

  public void start() {
    thread.start();
  }

  public boolean current() {
    return current;
  }

  private void follow(KafkaSettings kafka, Store store, Cluster cluster, Runnable onWindow) {
    Topics topics = new Topics(store.job().namespace());
    Groups groups = new Groups();
    List<TopicPartition> results =
        IntStream.range(0, store.shards())
            .mapToObj(shard -> new TopicPartition(topics.results(), shard))
            .toList();
    List<ResultParser> parsers =
        results.stream().map(shard -> new ResultParser(store.job(), groups)).toList();
    try (var consumer = kafka.consumer(Map.of())) {
      List<TopicPartition> all = new ArrayList<>(results);
      all.add(new TopicPartition(topics.status(), 0));
      consumer.assign(all);
      Map<TopicPartition, Long> ends = consumer.endOffsets(results);
      while (true) {
        if (!current && results.stream().allMatch(p -> consumer.position(p) >= ends.get(p))) {
          store.loaded(new Cursor(results.stream().mapToLong(p -> -1).toArray()), 0);
          current = true;
        }
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          if (record.topic().equals(topics.status())) {
            cluster.add(Json.read(record.value(), NodeStatus.class));
          } else {
            ResultParser parser = parsers.get(record.partition());
            parser.read(record.value(), record.offset());
            if (parser.hasUncommitted() && store.add(parser.commit(record.timestamp()).get(0))) {
              onWindow.run();
            }
          }
        }
      }
    } catch (InterruptException | IOException e) {
      current = false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
