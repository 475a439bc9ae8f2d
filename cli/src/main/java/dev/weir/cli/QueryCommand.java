package dev.weir.cli;

import static dev.weir.cli.adhoc.TimeLimit.uptimeMs;

import dev.weir.cli.adhoc.AnswerCsv;
import dev.weir.cli.adhoc.NarrowingView;
import dev.weir.cli.adhoc.RangeProof;
import dev.weir.cli.adhoc.TimeLimit;
import dev.weir.cli.bill.UnconfirmedSchemaCheck;
import dev.weir.core.adhoc.AdHocAnswer;
import dev.weir.core.adhoc.OffsetStretch;
import dev.weir.core.adhoc.RoundPlan;
import dev.weir.core.compose.AdHocQuery;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.BillShortfalls;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.adhoc.AdHocInput;
import dev.weir.engine.adhoc.JobEvidence;
import dev.weir.engine.adhoc.RoundReaders;
import dev.weir.engine.table.RowsOfTheTime;
import dev.weir.engine.table.TableSnapshot;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.query.JobFile;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowsOfPanes;
import dev.weir.query.table.TableRows;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "query",
    description =
        "Answer SQL over a past range of a topic, as CSV: exactly if there is time, and otherwise"
            + " from a sample, with bounds. It needs no node.",
    sortOptions = false)
final class QueryCommand implements Callable<Integer> {

  /** Several batches, so that little of what is fetched lies outside a block. */
  private static final int SAMPLED_BLOCK_OFFSETS = 2048;

  /** If nobody will see an estimate, blocks need only be short enough to share among threads. */
  private static final int LONG_BLOCK_OFFSETS = 32_768;

  private static final Duration STEP = Duration.ofMillis(20);
  private static final long DRAWING_MS = 250;

  @Mixin private KafkaOptions kafkaOptions;

  @Option(
      names = "--job",
      paramLabel = "FILE",
      description = "Gives the topics, fields and tables. Default: the pacing example.")
  private Path jobFile;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description = "The range's start.")
  private String from;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "TIME",
      description = "The range's end, which is not in it.")
  private String to;

  @Option(
      names = "--within",
      paramLabel = "DURATION",
      description =
          "Stop reading this long after the start, such as 10s. Default: read everything.")
  private String within;

  @Option(names = "--seed", paramLabel = "N", description = "Chooses the sample. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Stop after this many rounds of the sample, to repeat an earlier answer.")
  private long mostRounds = Long.MAX_VALUE;

  // Gives an answer where the start of the range has expired. Off because that answer looks like
  // one for the whole range. Turn it on to ask about all that a topic still holds. See
  // journal/experiments/queries/ad-hoc-queries.md.
  @Option(
      names = "--retained-only",
      description =
          "Answer from what the log still holds, even if some of the range was deleted, compacted or lost, or stays behind an open transaction.")
  private boolean acceptsDeletion;

  // Answers where a table's past is no longer known. Off because an event may then join another row
  // than it had. Turn it on to sort the past by today's rows. See
  // journal/bugs/tables/query-present-rows.md.
  @Option(
      names = "--present-rows",
      description = "Join the rows that followed tables have now, not those of each event's time.")
  private boolean joinsPresentRows;

  // Answers where only producers' timestamps date a table's changes. Off because a wrong clock then
  // joins an event to another row than it had. Turn it on if those clocks are right. See
  // journal/bugs/tables/query-by-a-slow-clock.md.
  @Option(
      names = "--trust-table-timestamps",
      description =
          "Date a followed table's changes by their producers' timestamps, where no job recorded them.")
  private boolean trustsTableTimestamps;

  @Mixin private ShortfallOptions shortfallOptions;

  @Parameters(paramLabel = "SQL", description = "With no window function, the range is the window.")
  private String sql;

  private Optional<RowsOfTheTime> pastRows = Optional.empty();

  @Override
  public Integer call() {
    try {
      var limit =
          new TimeLimit(within == null ? Long.MAX_VALUE : JobFile.durationMs("--within", within));
      return limit.enforceOn(() -> answer(limit));
    } catch (KafkaException e) {
      throw new SetupException("Cannot read the log: " + e.getMessage(), e);
    } catch (OutOfMemoryError e) {
      throw tooManyGroups();
    }
  }

  private static SetupException tooManyGroups() {
    return new SetupException(
        "The groups do not fit the heap. Ask for fewer, or give it a larger one, such as"
            + " WEIR_JAVA_OPTS=-Xmx4g.");
  }

  private int answer(TimeLimit limit) {
    long fromMs = TimeArguments.parseMs("--from", from);
    long toMs = TimeArguments.parseMs("--to", to);
    if (toMs <= fromMs || mostRounds < 1) {
      throw new SetupException(
          mostRounds < 1 ? "--rounds must be 1 or more." : "--to must be later than --from.");
    }
    String text = jobFile == null ? JobFile.defaultText() : JobFile.read(jobFile);
    Job job = JobFile.parseWith(text, sql);
    if (JobFile.mentionsUnique(text)) {
      note("This counts every event. For a query of the job that has `unique`, use weir bill.");
    }
    KafkaSettings kafka = kafkaOptions.connect();
    try (Admin admin = ProvenAdmin.of(kafka)) {
      AdHocInput input = new AdHocInput(kafka, admin, job);
      JobEvidence evidence = new JobEvidence(kafka, admin, job);
      var proof = new RangeProof(input, limit, acceptsDeletion, QueryCommand::note);
      AdHocQuery query =
          withTables(new AdHocQuery(job.numberedBy(input), fromMs, toMs), kafka, evidence, proof);
      if (!acceptsDeletion) {
        evidence
            .whyNotWhole(query.openMs(), query.closeMs())
            .ifPresent(
                why -> {
                  throw RangeProof.refusal(why);
                });
      }
      Supplier<Optional<Boolean>> hasDeleted = () -> evidence.hasDeletedSince(query.openMs());
      Reading reading = read(kafka, input, query, proof, hasDeleted, limit);
      AdHocAnswer answer = reading.answer();
      if (answer.isExact()) {
        proof.requireNoEarlierGaps(
            reading.located(), () -> evidence.firstOffsetsAt(query.openMs()));
        // It begins where the range ends, so it is whole if the log is from the range on.
        query
            .ofRestOfLog()
            .map(rest -> read(kafka, input, rest, proof, hasDeleted, limit))
            .ifPresent(rest -> answer.countLate(rest.answer()));
        if (!acceptsDeletion && query.ofRestOfLog().isPresent()) {
          evidence.gapsSince(query.closeMs()).forEach(answer.read()::note);
        }
      }
      if (!shortfallOptions.unknownSchemasAreInvalid()) {
        evidence.requireSchemas(answer.read());
        evidence
            .history()
            .ifPresent(
                its -> UnconfirmedSchemaCheck.require(kafka, its, query.openMs(), query.closeMs()));
      }
      BillShortfalls shortfalls = judge(answer, job.tolerance());
      explainRange(query, input, reading.located());
      pastRows.ifPresent(this::judgeRows);

      boolean isPrinted = AnswerCsv.print(query, answer, System.out);
      explain(query, answer);
      shortfalls.all().forEach(each -> note(each.explanation()));
      return Weir.exitCodeOfAnswer(isPrinted);
    }
  }

  /** Gives this process the rows of the tables that follow topics. */
  private AdHocQuery withTables(
      AdHocQuery query, KafkaSettings kafka, JobEvidence evidence, RangeProof proof) {
    List<FollowedTable> tables = FollowedTable.of(query.job());
    if (tables.isEmpty()) {
      return query;
    }
    for (FollowedTable table : tables) {
      proof.awaitRows(kafka, table, joinsPresentRows ? Long.MAX_VALUE : query.closeMs());
    }
    if (joinsPresentRows) {
      Map<FollowedTable, TableRows> present = new ConcurrentHashMap<>();
      RowsOfPanes.offer(
          query.job().namespace(),
          (table, anyMs) ->
              present.computeIfAbsent(table, its -> TableSnapshot.take(kafka, its).rows()));
      note("Tables that follow a topic have the rows that they have now, for all of the range.");
      return query;
    }
    RowsOfTheTime rows = evidence.rowsOf(query.job());
    RowsOfPanes.offer(query.job().namespace(), rows);
    tables.forEach(table -> rows.prepare(table, rows.rowsMsOf(query.openMs())));
    pastRows = Optional.of(rows);
    return query.joiningAt(rows::rowsMsOf);
  }

  private record Reading(AdHocInput.Located located, AdHocAnswer answer) {}

  /** Refuses what a bill would. */
  private BillShortfalls judge(AdHocAnswer answer, double tolerance) {
    requireRows(answer);
    var shortfalls = BillShortfalls.ofQuery(answer.read());
    if (answer.isExact()) {
      shortfalls.requireWithin(tolerance, shortfallOptions.accepted());
    } else {
      shortfalls.requireSampleWithin(tolerance, shortfallOptions.accepted());
    }
    return shortfalls;
  }

  /** As for a recount whose rows are gone, no tolerance applies. */
  private void requireRows(AdHocAnswer answer) {
    if (answer.read().invalid() > 0
        && !shortfallOptions.accepted().contains(ShortfallCause.INVALID_INPUT)) {
      String advice =
          "Give --present-rows to join today's, or --accept invalid_input to leave their events out.";
      pastRows.ifPresent(rows -> rows.requireThatNoneLacked(advice));
    }
  }

  private static void explainRange(AdHocQuery query, AdHocInput input, AdHocInput.Located located) {
    for (String topic : input.stampedByProducers()) {
      note(
          "Producers stamped topic "
              + topic
              + ", so the range holds the records whose own timestamps are in it, whenever they"
              + " arrived.");
    }
    if (query.closeMs() > located.atMs()) {
      note("The range has not closed yet. The answer is of the events that the log has now.");
    }
  }

  private void judgeRows(RowsOfTheTime rows) {
    for (String table : rows.datedByProducers()) {
      String doubt =
          "No job recorded when the rows of "
              + table
              + " changed, so the answer is right only if their producers' timestamps are.";
      if (!trustsTableTimestamps) {
        throw new SetupException(
            doubt + " Give --trust-table-timestamps if so, or --present-rows to join today's.");
      }
      note(doubt);
    }
  }

  private Reading read(
      KafkaSettings kafka,
      AdHocInput input,
      AdHocQuery query,
      RangeProof proof,
      Supplier<Optional<Boolean>> hasDeleted,
      TimeLimit limit) {
    while (true) {
      limit.needsKafka(true);
      AdHocInput.Located located = input.locate(query.openMs(), query.closeMs());
      proof.requireStart(located, hasDeleted);
      List<OffsetStretch> stretches = proof.awaitTransactions(located.stretches());
      Optional<AdHocAnswer> found = read(kafka, input, query, stretches, proof, limit);
      if (found.isPresent()) {
        return new Reading(located, found.get());
      }
    }
  }

  /**
   * Only the clock ends it early. Stopping once a bound looked narrow would make it wrong.
   *
   * @return empty if it has met a producer's stamp where only brokers' were expected
   */
  private Optional<AdHocAnswer> read(
      KafkaSettings kafka,
      AdHocInput input,
      AdHocQuery query,
      List<OffsetStretch> stretches,
      RangeProof proof,
      TimeLimit limit) {
    boolean isWatched = Boolean.getBoolean("weir.terminal");
    boolean estimates = isWatched || within != null || mostRounds < Long.MAX_VALUE;
    var plan =
        new RoundPlan(stretches, estimates ? SAMPLED_BLOCK_OFFSETS : LONG_BLOCK_OFFSETS, seed);
    var readers = new RoundReaders(kafka, input, query, plan, mostRounds, estimates);
    var view = new NarrowingView(query, System.err);
    try (readers;
        view) {
      int ofProducers = input.stampedByProducers().size();
      long drawAtMs = 0;
      while (!readers.isDone() && (readers.rounds() == 0 || !limit.isOver())) {
        readers.step(STEP);
        limit.needsKafka(readers.rounds() == 0);
        if (input.stampedByProducers().size() > ofProducers) {
          return Optional.empty();
        }
        long nowMs = uptimeMs();
        if (readers.rounds() == 0 && limit.isOver()) {
          requireRegistry(query.job());
        }
        if (isWatched && readers.rounds() > 0 && nowMs >= drawAtMs) {
          view.draw(readers.answer());
          drawAtMs = nowMs + Math.max(DRAWING_MS, 10 * (uptimeMs() - nowMs));
        }
      }
    }
    limit.needsKafka(false);
    AdHocAnswer answer = readers.answer();
    proof.requireNoGaps(readers.compactedAway(), answer.isExact());
    return Optional.of(answer);
  }

  private static void requireRegistry(Job job) {
    for (String address : FollowedTable.allRegistriesOf(job)) {
      if (SavedSchema.isAwaited(address)) {
        throw new SetupException(
            "Nothing could be read in time, since the schema registry at %s does not answer."
                .formatted(address));
      }
    }
  }

  private void explain(AdHocQuery query, AdHocAnswer answer) {
    if (answer.isExact()) {
      String but = query.sums().hasSketches() ? " but for the error of sketches" : "";
      note(String.format(Locale.ROOT, "Exact%s, from all %,d events.", but, answer.events()));
    } else {
      note(
          String.format(
              Locale.ROOT,
              "Estimated from %.2f%% of the range (%,d events), with bounds at 95%%. An empty bound"
                  + " is open, and a group that was not seen has no row. To repeat it, give --seed"
                  + " %d --rounds %d.",
              100 * answer.shareRead(),
              answer.events(),
              seed,
              answer.rounds()));
    }
  }

  private static void note(String text) {
    System.err.println("weir: " + text);
  }
}
