package dev.weir.core.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.GroupKey;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A list of names, end to end in one array. A name may be any bytes. That of a group is each of its
 * values in UTF-8 followed by {@link #END}, or {@link #NULL} alone. A number is in decimal units.
 */
public final class GroupNames {
  // UTF-8 never uses these two.
  public static final byte END = (byte) 0xFF;
  public static final byte NULL = (byte) 0xFE;

  /** So many bytes can be read from the start of any name, however short. */
  public static final int PADDING = 32;

  private byte[] buffer = new byte[PADDING];
  private int[] starts = {0};
  private int size;

  /** The name of a group with these values, any of which may be null. */
  public static byte[] spell(List<String> values) {
    ByteArrayOutputStream name = new ByteArrayOutputStream();
    for (String value : values) {
      if (value != null) {
        name.writeBytes(value.getBytes(UTF_8));
      }
      name.write(value == null ? NULL : END);
    }
    return name.toByteArray();
  }

  /** The values of a name that is spelled as a group's. */
  public static GroupKey values(byte[] name, int start, int length) {
    List<String> values = new ArrayList<>();
    for (int from = start, at = start; at < start + length; at++) {
      if (name[at] == END || name[at] == NULL) {
        values.add(name[at] == NULL ? null : new String(name, from, at - from, UTF_8));
        from = at + 1;
      }
    }
    return new GroupKey(values.toArray(new String[0]));
  }

  public GroupKey values(int number) {
    return values(buffer, start(number), length(number));
  }

  /** Makes room for so many names of so many bytes in all, which saves growing by steps. */
  public void reserve(int names, int bytes) {
    if (names >= starts.length) {
      starts = FlatArrays.reserve(starts, names + 1);
    }
    if (bytes > buffer.length - PADDING) {
      buffer =
          Arrays.copyOf(buffer, GroupColumn.grown(buffer.length, Math.addExact(bytes, PADDING)));
    }
  }

  /** Appends a copy of a name, and gives its number. */
  public int add(byte[] name, int start, int length) {
    int at = starts[size];
    reserve(size + 1, Math.addExact(at, length));
    System.arraycopy(name, start, buffer, at, length);
    starts[size + 1] = at + length;
    return size++;
  }

  public byte[] copyOf(int number) {
    return Arrays.copyOfRange(buffer, starts[number], starts[number + 1]);
  }

  public int size() {
    return size;
  }

  /** The array that holds the names, until one is added. The caller must not change it. */
  public byte[] buffer() {
    return buffer;
  }

  /** Where a name begins. For the number {@link #size}, that is where the last one ends. */
  public int start(int number) {
    return starts[number];
  }

  /** Every {@link #start}, until a name is added. The caller must not change them. */
  public int[] starts() {
    return starts;
  }

  public int length(int number) {
    return starts[number + 1] - starts[number];
  }

  /** As {@link GroupColumn#retain}. */
  public void retain(int[] kept) {
    int at = 0;
    for (int number = 0; number < kept.length; number++) {
      int length = length(kept[number]);
      System.arraycopy(buffer, start(kept[number]), buffer, at, length);
      starts[number] = at;
      at += length;
    }
    size = kept.length;
    starts[size] = at;
  }

  /** Forgets every name, and keeps the memory. */
  public void clear() {
    size = 0;
  }

  /** The heap that it takes. */
  public long bytes() {
    return buffer.length + (long) Integer.BYTES * starts.length;
  }
}
