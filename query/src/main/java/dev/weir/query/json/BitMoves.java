package dev.weir.query.json;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * {@code Long.compress} and {@code Long.expand}, which are one instruction each from JDK 19 on. The
 * slow ones here let an older JDK run the tests of the code that uses them.
 */
final class BitMoves {
  static final MethodHandle COMPRESS = find("compress");
  static final MethodHandle EXPAND = find("expand");

  private BitMoves() {}

  private static MethodHandle find(String name) {
    Class<?> owner = Runtime.version().feature() >= 19 ? Long.class : BitMoves.class;
    try {
      return MethodHandles.lookup()
          .findStatic(owner, name, methodType(long.class, long.class, long.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  /** The bits at the mask's places, moved together at the low end. */
  static long compress(long bits, long mask) {
    long moved = 0;
    for (long left = mask, to = 1; left != 0; left &= left - 1, to <<= 1) {
      moved |= (bits & Long.lowestOneBit(left)) == 0 ? 0 : to;
    }
    return moved;
  }

  /** The lowest bits, spread over the mask's places. */
  static long expand(long bits, long mask) {
    long moved = 0;
    for (long left = mask, from = 1; left != 0; left &= left - 1, from <<= 1) {
      moved |= (bits & from) == 0 ? 0 : Long.lowestOneBit(left);
    }
    return moved;
  }
}
