package dev.weir.core.recount;

import dev.weir.core.control.Plans;
import dev.weir.core.merge.Extent;
import dev.weir.core.sample.Allocation;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decodes every event that one partition holds for a range of time, into partials. It does no I/O:
 * the host asks the log what it needs to know, and reports back.
 *
 * <p>It ends either with proof that it saw all of the range, or with an {@link Obstacle}. The start
 * is proven by a live reader, by an earlier block, or by offset 0 of the job's own topic. The end
 * is proven by a live reader, by a later block, or by {@link #provenEnd}. In between, no offset may
 * be absent and every block must be {@linkplain Block#isSound sound}.
 */
public final class ExactScan {

  /** The events of a partition from the first stamped at or after one time, up to another. */
  public record Range(int partition, long fromMs, long toMs, Extent known) {}

  // A partial must fit in one Kafka record. It is sent when half of its room is used.
  private static final int ROOM = 1 << 16;
  private static final long MOST_ROW_BYTES = 2 << 20;

  /** Sums stay below this in one partial, where they are doubles, however long the range is. */
  private static final double MOST_SUM = 0x1p52;

  /** A higher cap says little of the values. A sum that outgrows the guess is not called exact. */
  private static final double LARGEST_USEFUL_CAP = 1e12;

  private static final double LIKELY_VALUE = 0x1p32;

  private final Range range;
  private final long spanId;
  private final Scanner scanner;
  private final Allocation allocation;
  private final double mostEvents;
  private final Consumer<List<Partial>> sink;

  private long position;
  private boolean startIsProven;
  private boolean started;
  private long spanFrom;
  private boolean spanOpens = true;
  private boolean done;
  private Optional<Obstacle> obstacle = Optional.empty();

  /**
   * Begins a scan, which is done at once if the range is known to be empty.
   *
   * @param spanId is the source of all its partials, to tell them from those of other attempts
   * @param sink gets each span's partials, one for each shard; they are void if an obstacle follows
   */
  public ExactScan(Scanner.Setup setup, Range range, long spanId, Consumer<List<Partial>> sink) {
    this.range = range;
    this.spanId = spanId;
    this.sink = sink;
    scanner = new Scanner(setup);
    allocation = new Plans(setup.layout(), setup.shards());
    double largestValue = 1;
    for (int channel = 1; channel < setup.layout().channels(); channel++) {
      double cap = setup.layout().cap(channel);
      largestValue = Math.max(largestValue, cap > LARGEST_USEFUL_CAP ? LIKELY_VALUE : cap);
    }
    mostEvents = MOST_SUM / largestValue;
    position = range.known().from();
    startIsProven = isLocated();
    closeIfAtKnownEnd();
  }

  public Range range() {
    return range;
  }

  public boolean isLocated() {
    return position != Extent.UNKNOWN_START;
  }

  /** The next offset to read, once it is located. */
  public long position() {
    return position;
  }

  /**
   * Gives it a place, one record early, so that it sees for itself what came before.
   *
   * @param offset what a search for the range's start found
   * @param originalTopic false if the topic has been created again since the job began
   */
  public void located(long offset, long logStart, boolean originalTopic) {
    if (logStart > 0 && offset <= logStart) {
      fail(Obstacle.INPUT_DELETED);
    } else {
      position = Math.max(offset - 1, 0);
      startIsProven = position == 0 && originalTopic;
      closeIfAtKnownEnd();
    }
  }

  /** Takes the next block of the log. */
  public void take(Block block) {
    if (block.baseOffset() > position || !block.isSound()) {
      startIsProven = false; // Only a later block from before the range can make up for this.
      if (started) {
        fail(Obstacle.INPUT_LOST);
        return;
      }
    }
    if (!block.isSound() || (!started && block.timestampMs() < range.fromMs())) {
      startIsProven = block.isSound();
      position = block.nextOffset();
    } else if (block.timestampMs() >= range.toMs()) {
      close();
    } else if (startIsProven && block.baseOffset() == position) {
      decode(block);
    } else {
      fail(Obstacle.INPUT_LOST);
    }
    closeIfAtKnownEnd();
  }

  private void decode(Block block) {
    if (!started) {
      beginSpan();
    } else if (scanner.strata() > ROOM / 2
        || scanner.detailBytes() > MOST_ROW_BYTES
        || (double) scanner.eventsRead() > mostEvents) {
      finishSpan(false);
      beginSpan();
    }
    scanner.read(range.partition(), block, true);
    position = block.nextOffset();
  }

  /** Takes the leader's word that its log ends at the position, and the range's time has passed. */
  public void provenEnd() {
    close();
  }

  private void closeIfAtKnownEnd() {
    if (!done && range.known().closed() && position >= range.known().to()) {
      close();
    }
  }

  private void close() {
    Extent known = range.known();
    if (!startIsProven || position < known.to() || (known.closed() && position != known.to())) {
      fail(Obstacle.INPUT_LOST);
      return;
    }
    if (!started) {
      beginSpan();
    }
    finishSpan(true);
    done = true;
  }

  private void beginSpan() {
    started = true;
    spanFrom = position;
    scanner.begin(range.fromMs(), ROOM, allocation);
  }

  private void finishSpan(boolean closes) {
    Span span = new Span(range.partition(), spanFrom, position, spanOpens, closes, false);
    var header = new Partial.Header(spanId + spanFrom, spanId, range.fromMs(), List.of(span));
    spanOpens = false;
    sink.accept(scanner.finish(header).partials());
  }

  public void fail(Obstacle why) {
    done = true;
    obstacle = Optional.of(why);
  }

  public boolean isDone() {
    return done;
  }

  public Optional<Obstacle> obstacle() {
    return obstacle;
  }
}
