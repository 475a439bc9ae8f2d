package dev.weir.core.read;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.marker;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.Toy;
import dev.weir.core.control.Controller;
import dev.weir.core.control.Ruling;
import dev.weir.core.control.Usage;
import dev.weir.core.merge.Tiling;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Trail;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A reader that follows a growing log, and fetches only the ranges that it draws. */
class RangeSkippingTest {

  private static final int WINDOWS = 3;

  private final List<Block> log = new ArrayList<>();
  private final List<Scanner.Output> outputs = new ArrayList<>();
  private Budget budget = Budget.EXACT;
  private long fetchedOffsets;
  private long spanIds;

  @Test
  void fetchesLittleMoreThanItsShareOfTheLog() {
    play(new Random(1), 0, () -> new Budget(0.1, 1));

    long read =
        partials().stream()
            .mapToLong(p -> p.counts().events() - p.counts().unopened().events())
            .sum();
    assertThat(read).isCloseTo(end() / 10, withinPercentage(10));
    assertThat(fetchedOffsets).isLessThan(end() / 5);
  }

  @Property(tries = 30)
  void everyWindowHasExactlyItsOwnOffsets(@ForAll long seed) {
    Random random = new Random(seed);
    play(random, 0, () -> anyBudget(random));

    for (int n = 0; n < WINDOWS; n++) {
      long windowMs = window(n);
      Tiling tiling =
          Tiling.of(partials().stream().filter(p -> p.span().windowMs() == windowMs).toList());
      assertThat(tiling.isFinished() && !tiling.lossy()).isTrue();
      assertThat(tiling.partials().get(0).span().from()).isEqualTo(firstOffset(windowMs));
      assertThat(tiling.partials().stream().mapToLong(p -> p.counts().events()).sum())
          .isEqualTo(firstOffset(window(n + 1)) - firstOffset(windowMs));
    }
  }

  /** Replay is given every block, markers included, and so sees what the reader never did. */
  @Property(tries = 30)
  void replayMakesTheSamePartials(@ForAll long seed) {
    Random random = new Random(seed);
    play(random, 0.2, () -> anyBudget(random));

    assertThat(partials()).anyMatch(partial -> partial.counts().unopened().events() > 0);
    for (Scanner.Output output : outputs) {
      Trail trail = Trail.parse(output.trail().toBytes()).orElseThrow();
      Scanner scanner = new Scanner(Toy.scanning(Toy.LAYOUT), 0);
      scanner.begin(trail);
      log.forEach(block -> trail.replay(block, scanner));
      Scanner.Output again = scanner.finish(trail.span());
      assertThat(again.trail().toBytes()).isEqualTo(output.trail().toBytes());
      assertThat(again.partials().get(0).toBytes()).isEqualTo(output.partials().get(0).toBytes());
    }
  }

  @Test
  void anEndThatTheLogNamesWronglyClosesNothing() {
    budget = new Budget(0.05, 1);
    Reader reader = reader();
    Cursor cursor = reader.liveCursors().get(0);
    cursor.sawEnd(100_000, window(0));
    reader.deliver(cursor, List.of(block(0, 10, window(0))), window(0));
    cursor.vouch(window(0), 50_000, 100_000);
    while (cursor.position() <= 50_000) {
      long wanted = reader.skip(cursor, window(0));
      reader.deliver(
          cursor,
          List.of(block(cursor.position(), cursor.position() + wanted, window(0))),
          window(0));
    }

    assertThat(cursor.windowMs()).isEqualTo(window(0));
    assertThat(reader.skips(cursor, window(0)))
        .as("it fetches the rest, and sees for itself")
        .isFalse();
  }

  private static Budget anyBudget(Random random) {
    return random.nextInt(8) == 0
        ? Budget.EXACT
        : new Budget(Math.pow(0.5, random.nextInt(7)), Math.pow(0.5, random.nextInt(3)));
  }

  private void play(Random random, double markerShare, Supplier<Budget> budgets) {
    Reader reader = reader();
    Cursor cursor = reader.liveCursors().get(0);
    for (long nowMs = window(0); nowMs < window(WINDOWS) + 500; nowMs += Reader.TICK_MS) {
      for (int blocks = random.nextInt(12); blocks > 0; blocks--) {
        boolean isMarker = random.nextDouble() < markerShare;
        log.add(
            isMarker ? marker(end(), nowMs) : block(end(), end() + 1 + random.nextInt(400), nowMs));
      }
      budget = budgets.get();
      cursor.sawEnd(end(), nowMs);
      cursor.vouch(cursor.windowMs(), firstOffset(cursor.windowEndMs()), end());
      for (int fetches = 1 + random.nextInt(4); fetches > 0; fetches--) {
        fetch(reader, cursor, nowMs);
      }
      reader.tick(nowMs, 1);
    }
    while (cursor.windowMs() < window(WINDOWS)) {
      cursor.vouch(cursor.windowMs(), firstOffset(cursor.windowEndMs()), end());
      fetch(reader, cursor, window(WINDOWS) + 500);
      cursor.provenEnd(end(), window(WINDOWS) + 500);
    }
  }

  private void fetch(Reader reader, Cursor cursor, long nowMs) {
    long wanted = reader.skips(cursor, nowMs) ? reader.skip(cursor, nowMs) : end();
    long from = cursor.position();
    List<Block> blocks =
        log.stream()
            .filter(b -> wanted > 0 && b.nextOffset() > from && b.baseOffset() < from + wanted)
            .toList();
    fetchedOffsets += blocks.stream().mapToLong(b -> b.nextOffset() - b.baseOffset()).sum();
    reader.deliver(cursor, blocks, nowMs);
  }

  private Reader reader() {
    Controller scripted =
        new Controller() {
          @Override
          public void tick(Load load, Usage usage) {}

          @Override
          public Ruling ruling() {
            return Ruling.of(budget, true);
          }
        };
    Reader.Outbox outbox = (output, checkpoint) -> outputs.add(output);
    Reader reader =
        new Reader(
            new Reader.Setup(
                Toy.scanning(Toy.LAYOUT), scripted, false, outbox, () -> ++spanIds, () -> 0));
    reader.assign(0, new Checkpoint(window(0), 0, true, window(0)));
    return reader;
  }

  private List<Partial> partials() {
    return outputs.stream().map(output -> output.partials().get(0)).toList();
  }

  private long firstOffset(long timeMs) {
    return log.stream()
        .filter(b -> b.timestampMs() >= timeMs)
        .mapToLong(Block::baseOffset)
        .findFirst()
        .orElse(end());
  }

  private long end() {
    return log.isEmpty() ? 0 : log.get(log.size() - 1).nextOffset();
  }
}
