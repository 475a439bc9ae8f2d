package dev.weir.core.sample;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.exchange.RunBlock;
import dev.weir.core.exchange.RunWriter;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Makes up partials of many groups, so that a merger can warm up before any reader has sent one.
 * Names and sums vary in length, since code that was compiled without a branch is thrown away.
 * Their figures mean nothing, and must never be published.
 */
public final class MadeUpPartials {

  /** Of each stratum field but the first, which has as many as are asked for. */
  private static final int VALUES_OF_A_FIELD = 3;

  private static final int MOST_EVENTS = 1 << 20;
  private static final int MOST_WORTH = 1 << 20;

  private final CompiledJob compiled;
  private final int shards;
  private final CertainCells layout;
  private final int[] fields;
  private final Event event;
  private final byte[] name = new byte[2 * Stratum.MAX_BYTES];
  private final SplittableRandom random = new SplittableRandom(1);

  /** The job must {@link #suit}. */
  public MadeUpPartials(CompiledJob compiled, int shards) {
    this.compiled = compiled;
    this.shards = shards;
    layout = new CertainCells(compiled);
    fields = compiled.job().strata().stream().mapToInt(Integer::intValue).toArray();
    event = new Event(compiled.job().fields().size());
  }

  /** Whether all that a job's partials hold is a run. */
  public static boolean suit(CompiledJob compiled) {
    return compiled.hasPlainSums() && compiled.sketchedSources() == 0;
  }

  /** All of one partition's part of a window. The partition's number is also its reader's. */
  public Partial next(long windowMs, int partition, long fromOffset, int cells) {
    WireWriter sums = new WireWriter().number(shards).number(0);
    RunWriter run = new RunWriter();
    RunBlock block = layout.newBlock();
    long events = 0;
    run.begin(cells);
    for (int left = cells; left > 0; left -= block.size()) {
      block.begin(Math.min(left, RunBlock.MOST_CELLS));
      for (int cell = 0; cell < block.size(); cell++) {
        block.setName(cell, name, 0, spellAmong(cells));
        events += fill(block, cell, partition);
      }
      run.write(block, sums);
    }
    var span = new OffsetSpan(partition, fromOffset, fromOffset + events, true, true, false);
    return new Partial(
        new Partial.Header(random.nextLong(), partition, windowMs, List.of(span)),
        new EventCounts(events, events, InvalidEvents.NONE, SkippedEvents.NONE, false),
        List.of(),
        new Partial.Share(InvalidEvents.NONE, cells, sums));
  }

  private int spellAmong(int values) {
    for (int index : fields) {
      Field field = compiled.job().fields().get(index);
      int drawn = random.nextInt(index == fields[0] ? values : VALUES_OF_A_FIELD);
      if (field.isText()) {
        List<String> legal = field.values();
        String text =
            legal.isEmpty() ? "n-".repeat(1 + drawn % 5) + drawn : legal.get(drawn % legal.size());
        byte[] bytes = text.getBytes(UTF_8);
        event.setText(index, bytes, 0, bytes.length);
      } else {
        event.setNumber(index, Math.max(field.min(), Math.min(field.max(), drawn)));
      }
    }
    return Math.max(0, Stratum.spell(fields, event, name));
  }

  /** Gives the cell's events, of which most cells have one or two. */
  private long fill(RunBlock block, int cell, int partition) {
    long events = (long) Math.min(MOST_EVENTS, 1 / Math.pow(1 - random.nextDouble(), 1.5));
    for (int term = 0; term < layout.terms(); term++) {
      int channel = compiled.terms().get(term).channel();
      long worth = 1;
      if (channel > 0) {
        worth =
            (long) (Math.min(MOST_WORTH, compiled.cap(channel)) * Math.pow(random.nextDouble(), 6));
        block.column(layout.largest(term))[cell] = worth;
      }
      block.column(term)[cell] = events * worth;
    }
    block.column(layout.home())[cell] = partition;
    block.column(layout.eventsAtHome())[cell] = events;
    return events;
  }
}
