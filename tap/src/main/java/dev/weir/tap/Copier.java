package dev.weir.tap;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.query.JsonDecoder;

/**
 * All that is done at a send, while the event is in this core's cache. It peeks with the reader's
 * own decoder, so it finds just what the reader would, in any bytes at all. One thread at a time
 * may use an instance.
 */
public final class Copier {

  private static final byte[] ABSENT = {};

  private final Pages pages;
  private final Hasher64 hasher;
  private final JsonDecoder decoder;
  private final Event event;
  private final int[] summedFields;
  private Pages.Page page;
  private int filled;

  public Copier(Terms terms, Pages pages) {
    this.pages = pages;
    hasher = Hashing.komihash5_0(terms.seed());
    decoder = new JsonDecoder(terms);
    event = new Event(terms.fields().size());
    summedFields = terms.summed().stream().mapToInt(Integer::intValue).toArray();
  }

  /** Does nothing if the event is larger than a page. The key or the value may be null. */
  public void copy(byte[] keyOrNull, byte[] valueOrNull, Copy into) {
    byte[] key = keyOrNull == null ? ABSENT : keyOrNull;
    byte[] value = valueOrNull == null ? ABSENT : valueOrNull;
    long needed = (long) key.length + value.length + Decoder.PADDING;
    if (page == null || filled + needed > page.bytes.length) {
      if (needed > pages.pageBytes()) {
        return;
      }
      page = pages.after(page);
      filled = 0;
    }
    into.keyHash = hasher.hashBytesToLong(key);
    int valueStart = filled + key.length;
    System.arraycopy(key, 0, page.bytes, filled, key.length);
    System.arraycopy(value, 0, page.bytes, valueStart, value.length);
    into.page = page;
    into.start = filled;
    into.keyLength = key.length;
    into.valueLength = value.length;
    filled = valueStart + value.length;
    decoder.peekSizes(page.bytes, valueStart, value.length, event);
    keepSizes(into);
  }

  private void keepSizes(Copy into) {
    if (summedFields.length > 0) {
      into.firstSize = event.number(summedFields[0]);
    }
    if (summedFields.length > 1) {
      into.laterSizes = new long[summedFields.length - 1];
      for (int i = 1; i < summedFields.length; i++) {
        into.laterSizes[i - 1] = event.number(summedFields[i]);
      }
    }
  }
}
