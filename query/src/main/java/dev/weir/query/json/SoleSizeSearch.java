package dev.weir.query.json;

import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import java.util.List;

/**
 * Peeks at the one size of each of a block of events, with no branch on where it is.
 *
 * <p>Vectors look for a <i>sign</i>: one letter of the name with a quote where the name would end,
 * or a backslash. It only accepts an event that has one sign, at the name's usual spelling, and
 * then finds what a {@link MemberNameSearch} would. The choice of letter affects only speed, and is
 * changed while it gives false signs. One thread owns an instance.
 */
public final class SoleSizeSearch {
  /** After each letter has failed for most of a block, only one block in this many is tried. */
  private static final int BLOCKS_BETWEEN_TRIES = 64;

  private final VectorLoop.Watch watch = VectorLoop.SOLE_SIGN.new Watch();
  private final byte[] lanes = new byte[Long.SIZE + 1];
  private final int field;
  private final FieldReader reader;
  private final Event found;
  private final ByteLiteral usual;
  private final int nameLength;

  /** Its place in the usual spelling, of which the opening quote is 0. */
  private int letter;

  private long wasted;

  private SoleSizeSearch(Job job, JsonFields values) {
    field = job.summedFields().get(0);
    reader = values.reader(field);
    found = new Event(field + 1);
    List<String> path = job.fields().get(field).path();
    String name = path.get(path.size() - 1);
    usual = new ByteLiteral('"' + name + "\":");
    nameLength = name.length();
    letter = 1 + Math.max(0, name.indexOf('_'));
  }

  /** Null unless a job peeks at just one member's size. */
  public static SoleSizeSearch of(Job job, JsonFields values) {
    List<Integer> summed = job.summedFields();
    return job.peek() && summed.size() == 1 && summed.get(0) < job.members().size()
        ? new SoleSizeSearch(job, values)
        : null;
  }

  /** As {@link dev.weir.core.job.Decoder#peekSoleSizes}. */
  public boolean peek(byte[] buffer, int[] starts, int[] lengths, int count, long[] sizes) {
    return VectorLoop.SOLE_SIGN.isFast()
        && (++wasted <= 2L * nameLength || wasted % BLOCKS_BETWEEN_TRIES == 0)
        && peekWithVectors(buffer, starts, lengths, count, sizes);
  }

  private boolean peekWithVectors(
      byte[] buffer, int[] starts, int[] lengths, int count, long[] sizes) {
    int end = starts[count - 1] + lengths[count - 1];
    if (end > buffer.length - VectorScan.SPAN - usual.length()) {
      return false;
    }
    boolean isTimed = watch.begin();
    VectorScan.soleSigns(
        buffer,
        starts,
        lengths,
        count,
        usual.byteAt(letter),
        nameLength + 1 - letter,
        lanes,
        sizes);
    if (isTimed) {
      watch.end(end - starts[0]);
    }
    int declined = read(buffer, starts, lengths, count, sizes);
    letter = declined > count / 16 ? (letter + 1) % (nameLength + 1) : letter;
    wasted = declined > count / 2 ? wasted : 0;
    return true;
  }

  /** Turns the places of signs into sizes, and says how many events it declined. */
  private int read(byte[] buffer, int[] starts, int[] lengths, int count, long[] sizes) {
    int declined = 0;
    for (int i = 0; i < count; i++) {
      int quote = (int) sizes[i] - letter;
      int end = starts[i] + lengths[i];
      if (quote > JsonFields.afterAnyFrame(buffer, starts[i], lengths[i])
          && usual.isAt(buffer, quote, end)
          && MemberNameSearch.mayPrecede(buffer[quote - 1])) {
        int at = JsonTokens.skipSpace(buffer, quote + usual.length(), end);
        sizes[i] = reader.readJson(buffer, at, end, found) ? found.number(field) : 0;
      } else {
        sizes[i] = -1;
        declined++;
      }
    }
    return declined;
  }
}
