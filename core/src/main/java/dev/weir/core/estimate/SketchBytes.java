package dev.weir.core.estimate;

import java.util.Arrays;

/** A sketch as it is stored beside a {@link Bound}. Nobody may change the array. */
@SuppressWarnings("ArrayRecordComponent") // Compared by its contents.
public record SketchBytes(byte[] bytes) {

  @Override
  public boolean equals(Object other) {
    return other instanceof SketchBytes that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return bytes.length + " bytes with the hash " + hashCode();
  }
}
