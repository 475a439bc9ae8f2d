package dev.weir.engine.unique;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Unique;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.sample.BatchScanner;
import dev.weir.engine.InputSource;
import dev.weir.engine.ids.PagePool;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.KafkaSettings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/**
 * A job's past input, as a node or a command reads it for queries of low priority. It keeps their
 * ids, so a window costs least if it follows the last one asked for. One thread owns an instance.
 */
public final class UniqueInput implements AutoCloseable {
  private static final long PATIENCE_MS = 30_000;

  /**
   * What it reads through.
   *
   * @param pace runs one step of work, or else rests in its place
   * @param doubts those that a node knows of, though their topic may have been deleted
   * @param inspected for a reader of windows that may have no result, the losses and doubts that it
   *     has found itself. Any other goes by what nodes have recorded.
   * @param rejects gives what hears of the invalid events that one decoder of a version finds
   */
  public record Setup(
      KafkaSettings kafka,
      Admin admin,
      Supplier<JobHistory> history,
      InputSource source,
      Consumer<Runnable> pace,
      Supplier<InputGaps> doubts,
      Optional<InputGaps> inspected,
      BiFunction<Job, Decoder, BatchScanner.Rejects> rejects) {

    /** For a command, which goes as fast as it can. */
    public Setup(
        KafkaSettings kafka,
        Admin admin,
        JobHistory history,
        InputSource source,
        Optional<InputGaps> inspected) {
      this(
          kafka,
          admin,
          () -> history,
          source,
          Runnable::run,
          () -> InputGaps.NONE,
          inspected,
          (job, decoder) -> (partition, offset, reason) -> {});
    }
  }

  /** All that decides which events are copies. Queries and versions that agree share their ids. */
  private record Rule(
      Optional<Unique> unique,
      long sources,
      Map<Integer, Field> ids,
      List<Encoding> encodings,
      List<String> headers) {
    static Rule of(Job job, Query query) {
      Optional<Unique> unique = query.unique();
      return new Rule(
          unique,
          sourcesOf(job, query),
          IntStream.range(0, unique.isPresent() ? job.sources().count() : 0)
              .filter(source -> Sources.has(job.sourcesOf(query), source))
              .boxed()
              .collect(
                  Collectors.toMap(s -> s, s -> unique.orElseThrow().idIn(job, s).orElseThrow())),
          job.encodings(),
          headersOf(job));
    }
  }

  final Setup setup;
  final ScanThreads threads;
  final PagePool pages;

  /** The heap that is left for adding up. */
  final long sumsBytes;

  private final Map<Rule, DuplicateFinder> finders = new HashMap<>();
  private boolean heedsAcceptances = true;

  public UniqueInput(Setup setup, int mostThreads, long heapBytes) {
    this.setup = setup;
    threads = new ScanThreads(setup.source(), mostThreads, PATIENCE_MS, setup.pace());
    pages = new PagePool(heapBytes / 2, Path.of(System.getProperty("java.io.tmpdir")));
    sumsBytes = heapBytes / 2;
  }

  /** A bit for each source that a query reads, and no others. */
  static long sourcesOf(Job job, Query query) {
    return IntStream.range(0, job.sources().count())
        .filter(source -> Sources.has(job.sourcesOf(query), source))
        .mapToLong(source -> 1L << source)
        .sum();
  }

  /** The names of the headers that a job reads. */
  static List<String> headersOf(Job job) {
    return Stream.concat(
            job.fields().stream(),
            job.sources().list().stream().flatMap(its -> its.fields().stream()))
        .filter(Field::isInHeader)
        .map(field -> field.reading().header().orElseThrow())
        .distinct()
        .toList();
  }

  /** For a command, which has the machine to itself. */
  public static UniqueInput ofCommand(Setup setup) {
    Runtime runtime = Runtime.getRuntime();
    int threads = Math.max(2, Math.min(16, runtime.availableProcessors()));
    return new UniqueInput(setup, threads, runtime.maxMemory() / 3);
  }

  /**
   * The copies in one window, and perhaps in some of those that follow it.
   *
   * @param job the version that holds from that window until {@code mostToMs}
   */
  public Duplicates duplicates(Job job, Query query, long windowMs, long mostToMs) {
    return finderOf(job, query).find(windowMs, mostToMs);
  }

  /** The first window that it reads for that. */
  public long firstWantedFor(Job job, Query query, long windowMs) {
    return finderOf(job, query).firstWantedFor(windowMs);
  }

  private DuplicateFinder finderOf(Job job, Query query) {
    return finders.computeIfAbsent(
        Rule.of(job, query), rule -> new DuplicateFinder(this, job, query));
  }

  /** Forgets the ids that a version has no use for. */
  void keepOnlyFor(Job job) {
    Set<Rule> wanted =
        job.deferredQueries().stream()
            .map(query -> Rule.of(job, query))
            .collect(Collectors.toSet());
    finders.forEach(
        (rule, finder) -> {
          if (!wanted.contains(rule)) {
            finder.forget();
          }
        });
    finders.keySet().retainAll(wanted);
  }

  void forgetIds() {
    finders.values().forEach(DuplicateFinder::forget);
  }

  /** Whether it reads the ids of time that was in doubt and has been accepted. */
  public boolean heedsAcceptances() {
    return heedsAcceptances;
  }

  /** A replay needs that for results from before an acceptance. It forgets all ids. */
  public void heedAcceptances(boolean heeds) {
    heedsAcceptances = heeds;
    forgetIds();
  }

  /** Runs one step of work, once there is CPU for it. */
  void inTurn(Runnable step) {
    boolean[] isDone = {false};
    while (!isDone[0]) {
      setup
          .pace()
          .accept(
              () -> {
                step.run();
                isDone[0] = true;
              });
    }
  }

  @Override
  public void close() {
    threads.close();
    pages.close();
  }
}
