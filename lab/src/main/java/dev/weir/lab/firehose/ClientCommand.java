package dev.weir.lab.firehose;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.KafkaOptions;
import dev.weir.kafka.TopicNames;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Times results apart from a judge, whose work on a million rows delays its own consumers. */
@Command(
    name = "client",
    description = "Parse every result, with a consumer for each shard, and print when each came.",
    showDefaultValues = true)
final class ClientCommand implements Callable<Integer> {

  private static final byte[] CLOSING = "{\"kind\":\"window\"".getBytes(UTF_8);
  private static final Pattern WINDOW_END = Pattern.compile("\"window_end\":(\\d+)");

  @Spec private CommandSpec spec;
  @Mixin private KafkaOptions kafka = new KafkaOptions();

  @Option(names = "--namespace", description = "The job's.")
  private String namespace = "weir";

  @Option(names = "--seconds", paramLabel = "N", description = "Listen for so long.")
  private long seconds = 60;

  @Option(names = "--clients", paramLabel = "N", description = "So many share the shards.")
  private int clients = 1;

  @Option(names = "--turn", paramLabel = "I", description = "This client's, from 0.")
  private int turn;

  private final NavigableMap<Long, List<Long>> delaysMs = new ConcurrentSkipListMap<>();

  @Override
  public Integer call() throws InterruptedException {
    if (turn < 0 || turn >= clients) {
      throw new ParameterException(spec.commandLine(), "--turn must be from 0 to below --clients");
    }
    ClientWork.warmUp();
    var client =
        new JudgedTopicFeed.Client(
            /* hasOneConsumer= */ false, this::work, shard -> shard % clients == turn);
    var feed =
        new JudgedTopicFeed(
            kafka.connect(),
            new TopicNames(namespace).results(),
            System.currentTimeMillis(),
            client);
    try (feed) {
      Thread.sleep(1000 * seconds);
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println(
        "A window's end, its shards, and the ms until half, nine tenths and all were parsed:");
    delaysMs.forEach((endMs, all) -> out.printf("%tT %d %s%n", endMs, all.size(), Spread.of(all)));
    return 0;
  }

  private Consumer<ConsumerRecord<byte[], byte[]>> work() {
    return new ClientWork().andThen(record -> note(record.value()));
  }

  private void note(byte[] json) {
    int length = CLOSING.length;
    if (json != null
        && json.length > length
        && Arrays.equals(json, 0, length, CLOSING, 0, length)) {
      Matcher end = WINDOW_END.matcher(new String(json, UTF_8));
      if (end.find()) {
        long endMs = Long.parseLong(end.group(1));
        delaysMs
            .computeIfAbsent(endMs, any -> new CopyOnWriteArrayList<>())
            .add(System.currentTimeMillis() - endMs);
      }
    }
  }
}
