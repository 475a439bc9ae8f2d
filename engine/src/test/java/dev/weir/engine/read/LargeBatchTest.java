package dev.weir.engine.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.CursorGroup;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.engine.merge.TextBatch;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One batch brings a live reader far more groups than one of its partials takes. */
class LargeBatchTest {
  private static final long WINDOW_MS = 10_000;
  private static final int GROUPS = 6000;
  private static final String LONG = "x".repeat(900);

  private final List<Partial> partials = new ArrayList<>();
  private long ids;

  /** With {@code peek: false}, a reader takes each event through its sampler. */
  @ParameterizedTest
  @CsvSource({
    "1,true,1024",
    "1,true,20000",
    "1,false,1024",
    "3,true,1024",
    "300,true,1024",
    "300,false,1024"
  })
  void everyGroupIsExact(int items, boolean peeks, int room) {
    CompiledJob compiled = job(items, peeks);
    Reader reader = reader(compiled);
    reader.room(room);

    assertReadsExactly(compiled, reader, items);
  }

  @Test
  void noPartialIsTooLargeForAClusterThatCapsMessagesAtAMegabyte() {
    CompiledJob compiled = job(1, true);
    Reader reader = reader(compiled);
    reader.room(1 << 20);
    reader.limitPartialsTo(1 << 20);

    assertReadsExactly(compiled, reader, 1);
    assertThat(partials).allMatch(partial -> partial.bytes() < 1 << 20);
  }

  @Test
  void norIfIdsThatPackedWellGiveWayToRandomOnes() {
    Reader reader = reader(job(1, true));
    reader.room(1 << 20);
    reader.limitPartialsTo(200_000);
    SplittableRandom random = new SplittableRandom(1);
    List<String> lines =
        IntStream.range(0, 200_000)
            .mapToObj(n -> n < 150_000 ? "" + n : Long.toString(random.nextLong(1L << 62), 36))
            .map(id -> " {\"g\":\"" + id + "\",\"cost\":7}")
            .toList();

    read(reader, lines);

    assertThat(partials.stream().mapToInt(Partial::strata).sum()).isEqualTo(lines.size());
    assertThat(partials).allMatch(partial -> partial.bytes() < 200_000);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: CAP-1, a partial cannot end inside a sampled range, however large",
      withExceptions = AssertionError.class)
  void norIfTheReaderSkips() {
    Reader reader = reader(job(1, true));
    reader.room(1 << 20);
    reader.limitPartialsTo(1 << 20);
    List<String> lines = IntStream.range(0, GROUPS).mapToObj(n -> line(n, 1)).toList();
    PartitionCursor cursor = reader.liveCursors().get(0);
    cursor.located(0, 0, 0);
    Method beginsSample =
        ReflectionSupport.findMethod(
                PartitionCursor.class, "beginCircularSample", long.class, long.class)
            .orElseThrow();
    ReflectionSupport.invokeMethod(beginsSample, cursor, GROUPS, GROUPS / 2);

    readOn(reader, lines);

    assertThat(partials.stream().mapToInt(Partial::bytes).max().orElseThrow()).isLessThan(1 << 20);
  }

  private static void read(Reader reader, List<String> lines) {
    reader.liveCursors().get(0).located(0, 0, 0);
    readOn(reader, lines);
  }

  private static void readOn(Reader reader, List<String> lines) {
    PartitionCursor cursor = reader.liveCursors().get(0);
    CursorGroup group = reader.cursorGroups().get(0);
    while (cursor.position() < lines.size()) {
      group.take(cursor, new TextBatch(0, lines), 0);
    }
    cursor.provenEnd(lines.size(), WINDOW_MS);
    group.sendDue(WINDOW_MS);
  }

  private void assertReadsExactly(CompiledJob compiled, Reader reader, int items) {
    List<String> lines = IntStream.range(0, GROUPS / items).mapToObj(n -> line(n, items)).toList();
    read(reader, lines);

    var sums = new WindowSums(compiled, PartialSelection.of(partials), 1, 100_000);
    Result result = ResultBuilder.result(compiled, 0, 0, sums, PriorWindowEvidence.none(compiled));
    assertThat(result.events()).isEqualTo(lines.size());
    assertThat(result.answers().get(0).reasons()).isEmpty();
    assertThat(result.answers().get(0).rows())
        .hasSize(GROUPS)
        .allMatch(row -> row.measures().get(0).isExact() && row.measures().get(0).low() == 7);
  }

  private static String line(int record, int items) {
    String events =
        IntStream.range(record * items, (record + 1) * items)
            .mapToObj(n -> "{\"g\":\"" + n + LONG + "\",\"cost\":7}")
            .collect(Collectors.joining(","));
    return items == 1 ? " " + events : " [" + events + "]";
  }

  private Reader reader(CompiledJob compiled) {
    var scanning =
        new BatchScanner.Setup(compiled, Decoders.of(compiled.job()), 1, 1, (p, at, why) -> {});
    Reader.Outbox outbox = (output, reached) -> partials.addAll(output.partials());
    Reader reader = new Reader(new Reader.Setup(scanning, true, outbox, () -> ++ids));
    reader.assign(0, Checkpoint.startOf(0));
    return reader;
  }

  private static CompiledJob job(int items, boolean peeks) {
    return new CompiledJob(
        JobFile.parse(
            """
            topic: t
            peek: %s
            %s
            fields:
              g: {type: text}
              cost: {type: integer, min: 0, max: 9}
            queries:
              q:
                sql: SELECT g, SUM(cost) AS spend FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), g
            """
                .formatted(peeks, items == 1 ? "" : "each: item\nmax_items: " + items)));
  }
}
