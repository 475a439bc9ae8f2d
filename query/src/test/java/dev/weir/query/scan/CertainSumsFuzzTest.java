package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.exchange.RunBlock;
import dev.weir.core.exchange.RunReader;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.Job;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.CertainCells;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SampleAllocation;
import dev.weir.core.wire.WireReader;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import dev.weir.query.json.ForcedVectors;
import dev.weir.query.scan.StretchedBatch.Entry;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds what a reader sends to a decoder without vectors, and a plain map of its events. */
class CertainSumsFuzzTest {
  private static final int BATCHES = Integer.getInteger("weir.fuzz.blocks", 60);
  private static final int SHARDS = 3;
  private static final int PLENTY = 1 << 16;
  private static final Partial.Header HEADER = new Partial.Header(1, 1, 0, List.of());

  private final Random random = new Random(Long.getLong("weir.fuzz.seed", 1));
  private final List<Read> reads = new ArrayList<>();
  private DamagedEvents events;
  private CompiledJob compiled;
  private CertainCells layout;
  private long invalid;

  private record Read(int partition, long baseOffset, List<Entry> entries) {}

  @AfterEach
  void leaveVectorsOff() {
    ForcedVectors.set(false);
  }

  private void makeInput(String format, String keyed) throws IOException {
    events = new DamagedEvents(random, format, keyed);
    String job =
        SmallJobs.text(
            events.fields(),
            "SELECT shop, SUM(cost), MAX(cost) FILTER (WHERE tier < 7) FROM t GROUP BY W, shop",
            "SELECT shop, COUNT(*), MIN(id) FROM t WHERE id IS NULL OR id < 9 GROUP BY W, shop",
            "SELECT shop, SUM(id) FROM t WHERE note <> 'x' AND id > 0 GROUP BY W, shop");
    compiled = new CompiledJob(JobFile.parse(job));
    layout = new CertainCells(compiled);
    for (int i = 0; i < BATCHES; i++) {
      List<Entry> entries = new ArrayList<>();
      for (int left = 1 + random.nextInt(i % 3 == 0 ? 700 : 30); left > 0; left--) {
        Entry next = events.next(i % 10 == 5);
        entries.add(new Entry(i, next.key(), next.value()));
      }
      reads.add(new Read(random.nextInt(3), i * 1000L, entries));
    }
  }

  @ParameterizedTest(name = "{0}, keyed by shop and {1}")
  @CsvSource({"json, tier", "json, kind", "avro, kind", "protobuf, tier"})
  void everyCellIsWhatAPlainMapHolds(String format, String keyed) throws IOException {
    makeInput(format, keyed);
    Map<String, long[]> expected = new HashMap<>();
    Decoder plain = Decoders.of(compiled.job());
    reads.forEach(read -> addOneByOne(plain, read, expected));
    assertThat(expected.values())
        .anyMatch(
            cells ->
                IntStream.range(0, layout.terms()).anyMatch(t -> cells[layout.carries(t)] > 0));

    ForcedVectors.set(true);
    BatchScanner scanner = newScanner();
    for (int partial = 0; partial < 2; partial++) {
      scanner.begin(0, PLENTY, new LatestSamplePlans(compiled, SHARDS));
      reads.forEach(read -> scanner.read(read.partition(), batchOf(read), true));
      List<Partial> partials = scanner.finish(HEADER).partials();

      Map<String, long[]> sent = new HashMap<>();
      IntStream.range(0, SHARDS).forEach(shard -> readCells(partials.get(shard), shard, sent));
      assertThat(sent).containsOnlyKeys(expected.keySet());
      expected.forEach((name, cells) -> assertThat(sent.get(name)).as(name).isEqualTo(cells));
      assertThat(partials.get(0).counts().invalid().seen()).isEqualTo(invalid);
    }
  }

  /** A room of 300 overflows. Replay has a table of another size, and other blocks. */
  @ParameterizedTest(name = "room for {0} strata")
  @CsvSource({"300", "65536"})
  void replayGivesTheSameBytesWhereverBlocksBegin(int room) throws IOException {
    makeInput("json", "kind");
    SampleAllocation tiny = (reservoir, stratum, shard, channel, keyed) -> reservoir.resize(2, 9);
    ForcedVectors.set(true);
    BatchScanner scanner = newScanner();
    for (int partial = 0; partial < 3; partial++) {
      scanner.begin(0, room, tiny);
      for (Read read : reads) {
        boolean decodesAll = partial == 0 || random.nextBoolean();
        if (random.nextBoolean()) {
          scanner.read(read.partition(), batchOf(read), decodesAll);
        } else {
          scanner.readInRange(read.partition(), batchOf(read), decodesAll);
          scanner.endRange(read.partition(), read.baseOffset(), read.entries().size(), 50);
        }
      }
      BatchScanner.Output live = scanner.finish(HEADER);
      BatchScanner.Output again =
          live.samplingRecord()
              .replay(
                  newScanner(),
                  (partition, from, to, each) ->
                      each.accept(batchOf(reads.get((int) from / 1000))));

      for (int shard = 0; shard < SHARDS; shard++) {
        assertThat(again.partials().get(shard).toBytes())
            .isEqualTo(live.partials().get(shard).toBytes());
      }
    }
  }

  private BatchScanner newScanner() {
    return new BatchScanner(
        new BatchScanner.Setup(
            compiled, Decoders.of(compiled.job()), 1, SHARDS, (p, o, why) -> {}));
  }

  private StretchedBatch batchOf(Read read) {
    int mostAtOnce = events.pick(List.of(1, 7, 100, EventColumns.MOST_ROWS));
    return new StretchedBatch(read.baseOffset(), read.entries(), mostAtOnce);
  }

  private void readCells(Partial partial, int shard, Map<String, long[]> into) {
    WireReader in = partial.sums();
    assertThat(List.of(in.integer(), in.integer())).containsExactly(SHARDS, 0);
    RunReader run = new RunReader();
    RunBlock block = layout.newBlock();
    for (int left = partial.strata(); left > 0; left -= block.size()) {
      run.read(in, left, block);
      for (int i = 0; i < block.size(); i++) {
        int cell = i;
        long[] cells = new long[layout.columns()];
        Arrays.setAll(cells, column -> block.column(column)[cell]);
        assertThat(into.put(HexFormat.of().formatHex(block.name(cell)), cells)).isNull();
        assertThat(compiled.shardOf(new Stratum(block.name(cell)), SHARDS)).isEqualTo(shard);
      }
    }
  }

  private void addOneByOne(Decoder decoder, Read read, Map<String, long[]> sums) {
    Job job = compiled.job();
    int[] strata = job.strata().stream().mapToInt(field -> field).toArray();
    var at = new StretchedBatch(read.baseOffset(), read.entries(), 1).open();
    decoder.beginBatch(0, at);
    while (at.next()) {
      if (at.isTombstone()) {
        continue;
      }
      Event event = new Event(job.fields().size());
      Event key = new Event(job.fields().size());
      boolean isValid =
          decoder.decode(at.buffer(), at.valueStart(), at.valueLength(), event) == null;
      boolean hasKey = decoder.readKey(at.buffer(), at.keyStart(), at.keyLength(), key);
      if (!isValid && !event.hasBadFields()) {
        event.clear();
      }
      if (hasKey) {
        event.copy(strata, key);
      }
      Event[] byRule = new Event[compiled.validity().loosestRule() + 1];
      Arrays.setAll(
          byRule,
          rule ->
              isValid ? event : compiled.validity().countedAs(rule, event, hasKey ? key : null));
      invalid += isValid ? 0 : 1;
      if (hasKey || Arrays.stream(byRule, 0, byRule.length - 1).anyMatch(view -> view != null)) {
        byte[] name = new byte[Stratum.MAX_BYTES];
        String hex = HexFormat.of().formatHex(name, 0, Stratum.spell(strata, event, name));
        add(
            byRule,
            read.partition(),
            sums.computeIfAbsent(hex, first -> new long[layout.columns()]));
      }
    }
  }

  private void add(Event[] byRule, int partition, long[] cells) {
    if (byRule[compiled.terms().get(0).rule()] != null) {
      cells[layout.home()] = cells[0] == 0 ? partition : cells[layout.home()];
      cells[layout.eventsAtHome()] += cells[layout.home()] == partition ? 1 : 0;
    }
    for (int t = 0; t < layout.terms(); t++) {
      CompiledJob.Term term = compiled.terms().get(t);
      Event event = byRule[term.rule()];
      if (event != null && term.residual().test(event)) {
        long value = term.channel() == 0 ? 1 : event.number(compiled.fieldOf(term.channel()));
        BigInteger sum = BigInteger.valueOf(cells[t]).add(BigInteger.valueOf(value));
        cells[t] = sum.longValue();
        cells[layout.carries(t)] += sum.bitLength() < Long.SIZE ? 0 : 1;
        if (term.channel() > 0) {
          cells[layout.largest(t)] = Math.max(cells[layout.largest(t)], value);
        }
      }
    }
    for (int i = 0; i < compiled.extremes().size(); i++) {
      CompiledJob.Extreme extreme = compiled.extremes().get(i);
      Event event = byRule[extreme.rule()];
      int field = extreme.aggregate().field();
      if (event != null && event.has(field) && extreme.aggregate().filter().test(event)) {
        long value = extreme.aggregate().oriented(event.number(field));
        long best = cells[layout.hasExtreme(i)] == 0 ? value : cells[layout.extreme(i)];
        cells[layout.extreme(i)] = Math.max(best, value);
        cells[layout.hasExtreme(i)] = 1;
      }
    }
  }
}
