package dev.weir.core.read;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Set;
import java.util.TreeSet;

/**
 * How slow Kafka is to save a reader's partials. It is the one signal by which a slow broker is
 * told from a slow reader, so that nobody answers it with more writes.
 *
 * @param unsavedMs the age of its oldest unsaved output; 0 only if all is saved
 * @param usualMs what its latest saves have taken; 0 if there were none
 * @param closing the partitions of which it has read a window to its end, and not yet saved that
 */
public record SaveDelay(long unsavedMs, long usualMs, Set<Integer> closing) {

  public static final SaveDelay NONE = new SaveDelay(0, 0, Set.of());

  /** About what a save would take now. */
  public long expectedMs() {
    return Math.max(unsavedMs, usualMs);
  }

  /** That of two threads of one node. */
  public SaveDelay plus(SaveDelay other) {
    Set<Integer> both = new TreeSet<>(closing);
    both.addAll(other.closing);
    return new SaveDelay(
        Math.max(unsavedMs, other.unsavedMs), Math.max(usualMs, other.usualMs), both);
  }

  public void write(WireWriter out) {
    out.number(unsavedMs).number(usualMs).number(closing.size());
    closing.forEach(out::number);
  }

  public static SaveDelay read(WireReader in) {
    return new SaveDelay(in.number(), in.number(), new TreeSet<>(in.list(WireReader::integer)));
  }
}
