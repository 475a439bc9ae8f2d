package dev.weir.lab.firehose;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.engine.block.JsonRows;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import dev.weir.tools.verify.audit.ParsedResultRecord;
import dev.weir.tools.verify.audit.StrictResultParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Compares the results of pacing jobs with the pumps' truth, window by window. One thread owns an
 * instance.
 */
public final class ResultJudge implements AutoCloseable {

  /** A window is judged this long after its end, whatever has not come. */
  public static final long PATIENCE_MS = 40_000;

  /** So long after a close, parsing would take CPU from the results that are being timed. */
  private static final long QUIET_MS = 2500;

  private static final Pattern WINDOW_START = Pattern.compile("\"window_start\":(\\d{1,18}),");

  /** When a result counts as having come. */
  enum Timing {
    CONSUMER_FOR_EACH_SHARD,
    ONE_CONSUMER,

    /** It reads only between closes, so as to leave the brokers to a client that is timed. */
    BROKERS_STAMPS,
    /** The same for a load that has ended, so that it takes nothing from what is timed. */
    AFTERWARDS
  }

  private record Heard(ParsedResultRecord result, long atMs) {}

  /** One job's results. */
  private static final class Results {
    final String job;
    final JudgedTopicFeed follower;
    final Map<Long, ReceivedWindowRecords> pending = new HashMap<>();
    final Set<Long> judgedWhole = new HashSet<>();
    final Set<String> strays = new LinkedHashSet<>();

    Results(String job, JudgedTopicFeed follower) {
      this.job = job;
      this.follower = follower;
    }

    ReceivedWindowRecords answer(long windowMs) {
      return pending.computeIfAbsent(windowMs, start -> new ReceivedWindowRecords());
    }
  }

  private final int pumps;
  private final Timing timing;
  private final LongPredicate judges;
  private final StrictResultParser parser =
      new StrictResultParser(JobFile.parse(JobFile.defaultText()));
  private final JudgedTopicFeed truthFollower;
  private final List<Results> jobs = new ArrayList<>();
  private final NavigableMap<Long, AckedWindowSums> truths = new TreeMap<>();
  private long nextWindowMs;
  private long heardMs = System.currentTimeMillis();
  private boolean finished;

  /** One that times results as a client with a consumer for each shard has them. */
  public ResultJudge(KafkaSettings kafka, String topic, List<String> namespaces, int pumps) {
    this(
        kafka,
        topic,
        namespaces,
        pumps,
        Timing.CONSUMER_FOR_EACH_SHARD,
        System.currentTimeMillis(),
        windowMs -> true);
  }

  /**
   * Starts to listen.
   *
   * @param namespaces those of the jobs, which must all read the topic
   * @param judges whether it judges the window that starts then, and not some other judge
   */
  ResultJudge(
      KafkaSettings kafka,
      String topic,
      List<String> namespaces,
      int pumps,
      Timing timing,
      long fromMs,
      LongPredicate judges) {
    this.pumps = pumps;
    this.timing = timing;
    this.judges = judges;
    nextWindowMs = AckedWindowSums.windowOf(fromMs);
    ClientWork.warmUp();
    truthFollower =
        new JudgedTopicFeed(
            kafka,
            AckedWindowSums.topicFor(topic),
            nextWindowMs,
            new JudgedTopicFeed.Client(true, () -> record -> {}));
    var client =
        goesByStamps()
            ? new JudgedTopicFeed.Client(false, () -> record -> {}, shard -> !isQuiet())
            : new JudgedTopicFeed.Client(timing == Timing.ONE_CONSUMER, ClientWork::new);
    for (String job : namespaces) {
      jobs.add(
          new Results(
              job,
              new JudgedTopicFeed(kafka, new TopicNames(job).results(), nextWindowMs, client)));
    }
  }

  /** The windows that can be judged now and were not before, in order. Call it often. */
  public List<WindowReport> poll() {
    long nowMs = System.currentTimeMillis();
    List<WindowReport> reports = new ArrayList<>();
    // Each window is let go as soon as it is whole, since a backlog of parsed rows fills any heap.
    for (boolean heard = true; heard && reports.isEmpty() && !isQuiet(); ) {
      hearTruth();
      heard = false;
      for (Results results : jobs) {
        heard |= hearNews(results);
      }
      heardMs = heard ? System.currentTimeMillis() : heardMs;
      // All is overdue afterwards, so only a long silence shows that nothing more will come.
      boolean mayHearMore = heard || (timing == Timing.AFTERWARDS && nowMs - heardMs < PATIENCE_MS);
      long heardUntilMs = mayHearMore ? 0 : nowMs;
      while (!truths.isEmpty() && isReady(truths.firstEntry().getValue(), heardUntilMs)) {
        AckedWindowSums truth = truths.pollFirstEntry().getValue();
        nextWindowMs = truth.windowMs() + AckedWindowSums.WINDOW_MS;
        finished |= truth.last();
        if (judges.test(truth.windowMs())) {
          jobs.forEach(results -> reports.add(judge(results, truth)));
        }
      }
    }
    return reports;
  }

  private boolean goesByStamps() {
    return timing == Timing.BROKERS_STAMPS || timing == Timing.AFTERWARDS;
  }

  private boolean isQuiet() {
    return timing != Timing.AFTERWARDS
        && System.currentTimeMillis() % AckedWindowSums.WINDOW_MS < QUIET_MS;
  }

  /** Whether the last window of the load has been judged. */
  public boolean isFinished() {
    return finished;
  }

  /** Whether it is done with every window that ends by then. */
  public boolean hasReached(long timeMs) {
    return nextWindowMs >= timeMs;
  }

  /** Broken promises that are in no report: malformed records, and repeats that came after one. */
  public List<String> strays(String job) {
    return jobs.stream()
        .filter(results -> results.job.equals(job))
        .flatMap(results -> results.strays.stream())
        .toList();
  }

  private void hear(AckedWindowSums truth) {
    if (truth.windowMs() >= nextWindowMs) {
      truths.merge(truth.windowMs(), truth, AckedWindowSums::plus);
    }
  }

  private void hearTruth() {
    for (var news = truthFollower.next(); news.isPresent(); news = truthFollower.next()) {
      news.get().records().forEach(record -> hear(AckedWindowSums.parse(record.value(), judges)));
      heardMs = System.currentTimeMillis();
    }
  }

  /** A million rows take one thread longer than a window to parse. */
  private boolean hearNews(Results results) {
    var arrival = results.follower.next();
    arrival.ifPresent(
        news ->
            news.records().parallelStream()
                .flatMap(record -> parse(record, goesByStamps() ? record.timestamp() : news.atMs()))
                .toList()
                .forEach(each -> hear(results, each.result(), each.atMs())));
    return arrival.isPresent();
  }

  private Stream<Heard> parse(ConsumerRecord<byte[], byte[]> record, long atMs) {
    return JsonRows.of(record).stream()
        .filter(json -> !isForAnotherJudge(json))
        .map(json -> new Heard(parser.parse(json), atMs));
  }

  /** It looks only at the start of a record, since to parse it all is most of a judge's work. */
  private boolean isForAnotherJudge(byte[] json) {
    if (json == null) {
      return false;
    }
    var start = WINDOW_START.matcher(new String(json, 0, Math.min(json.length, 100), ISO_8859_1));
    return start.find() && !judges.test(Long.parseLong(start.group(1)));
  }

  private void hear(Results results, ParsedResultRecord result, long atMs) {
    if (result instanceof ParsedResultRecord.Malformed malformed) {
      results.strays.add(results.job + " published a malformed record: " + malformed.problem());
    } else if (result instanceof ParsedResultRecord.WellFormed record) {
      long windowMs = record.heading().windowStartMs();
      if (results.judgedWhole.contains(windowMs)) {
        results.strays.add(
            "%s added to its result for the window that ends at %tT"
                .formatted(results.job, windowMs + AckedWindowSums.WINDOW_MS));
      } else if (windowMs >= nextWindowMs) {
        results.answer(windowMs).add(record, atMs);
      }
    }
  }

  private boolean isReady(AckedWindowSums truth, long heardUntilMs) {
    return heardUntilMs > truth.windowMs() + AckedWindowSums.WINDOW_MS + PATIENCE_MS
        || (truth.pumps() >= pumps
            && (!judges.test(truth.windowMs())
                || jobs.stream().allMatch(results -> results.answer(truth.windowMs()).isWhole())));
  }

  private WindowReport judge(Results results, AckedWindowSums truth) {
    ReceivedWindowRecords answer = results.answer(truth.windowMs());
    results.pending.keySet().removeIf(windowMs -> windowMs < nextWindowMs);
    if (answer.isWhole()) {
      results.judgedWhole.add(truth.windowMs());
    }
    return answer.judge(results.job, truth, truth.unsure() || truth.pumps() != pumps);
  }

  @Override
  public void close() {
    truthFollower.close();
    jobs.forEach(results -> results.follower.close());
  }
}
