package dev.weir.core.wire;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.Plan;
import dev.weir.core.control.Plans;
import dev.weir.core.failover.Heartbeat;
import dev.weir.core.job.Job;
import dev.weir.core.job.Stratum;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Doubts;
import dev.weir.core.merge.Extent;
import dev.weir.core.merge.LargestEvents;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.PastRates;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.recount.Obstacle;
import dev.weir.core.recount.RecountBacklog;
import dev.weir.core.recount.Report;
import dev.weir.core.recount.Request;
import dev.weir.core.rescue.Progress;
import dev.weir.core.rescue.RescuePlan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.core.sample.Trail;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Anybody who may write to one of a job's topics can leave any bytes there, for good. */
class RecordFuzzTest {

  private static final int TRIES = 5000;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Kind(String name, byte[] sample, Function<byte[], Optional<?>> parser) {}

  private final Random random = new Random(1);
  private final List<Kind> kinds = kinds();

  @Test
  void aDamagedRecordIsRefused() {
    for (Kind kind : kinds) {
      assertThat(kind.parser().apply(kind.sample())).as(kind.name()).isPresent();
      assertThat(kind.parser().apply(null)).as(kind.name()).isEmpty();
      for (int i = 0; i < TRIES; i++) {
        byte[] damaged = damage(kind.sample());
        if (!Arrays.equals(damaged, kind.sample())) {
          assertThat(kind.parser().apply(damaged)).as(kind.name()).isEmpty();
        }
      }
    }
  }

  @Test
  void nonsenseWithAGoodChecksumNeitherThrowsNorExhaustsMemory() {
    for (Kind reader : kinds) {
      for (int i = 0; i < TRIES; i++) {
        byte[] sample = (i % 2 == 0 ? reader : kinds.get(random.nextInt(kinds.size()))).sample();
        byte[] body = damage(Arrays.copyOf(sample, sample.length - Integer.BYTES));
        assertThat(reader.parser().apply(new Out().copy(body, 0, body.length).seal())).isNotNull();
      }
    }
  }

  @Test
  void noOtherRecordPassesForOneThatAnswersRestOn() {
    for (Kind other : kinds) {
      byte[] bytes = other.sample();
      assertThat(Partial.parse(bytes).isPresent()).isEqualTo(other.name().equals("partial"));
      assertThat(Ledger.parse(bytes).isPresent()).isEqualTo(other.name().equals("ledger"));
      assertThat(Plan.parse(bytes).isPresent()).isEqualTo(other.name().equals("plan"));
    }
  }

  /** Overwrites a few bytes, often with a run that reads as a huge number, and may cut it short. */
  private byte[] damage(byte[] original) {
    byte[] bytes = original.clone();
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int run = random.nextBoolean() ? 0 : Math.min(random.nextInt(10), bytes.length - 1 - at);
      Arrays.fill(bytes, at, at + run, (byte) 0xFF);
      bytes[at + run] = (byte) random.nextInt(random.nextBoolean() ? 8 : 256);
    }
    return random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(2 * bytes.length)) : bytes;
  }

  private static List<Kind> kinds() {
    Scanner scanner = new Scanner(Toy.scanning(Toy.LAYOUT));
    scanner.begin(window(0), 1, new Plans(Toy.LAYOUT, 1));
    scanner.read(0, Toy.block(0, 9, window(0)), true);
    scanner.readInRange(0, Toy.block(12, 15, window(0)), false);
    scanner.endRange(0, 9, 3, 8);
    Span span = new Span(0, 0, 20, true, true, false);
    Scanner.Output read = scanner.finish(new Partial.Header(1, 1, window(0), List.of(span)));
    var rate = new PastRates.Rate(new Stratum(new byte[2]), 0, List.of(1f, 2f), List.of(1f, 3f));
    Decision decision =
        new Decision(
            window(0),
            0,
            Decision.METHOD,
            "topic",
            List.of(new Decision.Used(0, false, Extent.UNKNOWN, false)),
            List.of(1L),
            10,
            Doubts.none(Toy.LAYOUT),
            new PastRates(List.of(9L), true, List.of(rate)),
            List.of(false));
    Checkpoint at = Checkpoint.startOf(window(0));
    RescuePlan rescue = new RescuePlan(window(1), Map.of(0, new RescuePlan.Task("node", at)));
    Job job = Toy.LAYOUT.job();
    RecountBacklog backlog = new RecountBacklog(job, 1, window(0), "id");
    backlog.saw(window(1), 0, RecountBacklog.Need.OPEN, 5);
    Request request = new Request(1, window(1), Map.of(0, Extent.UNKNOWN));
    Report report = new Report(1, 0, 2, Optional.of(Obstacle.INPUT_LOST));
    var largest = new LargestEvents(List.of(new LargestEvents.OfGroup(1, 2, 30, 400, 50)));
    return List.of(
        new Kind("backlog", backlog.toBytes(), bytes -> RecountBacklog.parse(job, 1, "id", bytes)),
        new Kind("requests", Request.toBytes(List.of(request)), Request::parse),
        new Kind("largest events", largest.toBytes(), LargestEvents::parse),
        new Kind("report", report.toBytes(), Report::parse),
        new Kind("partial", read.partials().get(0).toBytes(), Partial::parse),
        new Kind("trail", read.trail().toBytes(), Trail::parse),
        new Kind("decision", decision.toBytes(), Decision::parse),
        new Kind("ledger", Ledger.startingAt(window(0)).toBytes(), Ledger::parse),
        new Kind("plan", Plan.of(new long[] {9}, true, 2, List.of()).toBytes(), Plan::parse),
        new Kind("heartbeat", new Heartbeat("node", true, window(1)).toBytes(), Heartbeat::parse),
        new Kind("progress", new Progress("node", 1, Map.of(0, at)).toBytes(), Progress::parse),
        new Kind("rescue plan", rescue.toBytes(), RescuePlan::parse));
  }
}
