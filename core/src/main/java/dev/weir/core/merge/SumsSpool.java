package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import java.util.Optional;
import java.util.function.Supplier;

/** Where a merger keeps the sums of a window that outgrows its memory. */
public interface SumsSpool {

  /** One that has no room. */
  SumsSpool NONE = (windowMs, sums) -> Optional.empty();

  /**
   * Stores a partial's sums, and gives what reads them back; empty if there is no room. Sums that
   * it has lost are read back as no bytes.
   */
  Optional<Supplier<byte[]>> add(long windowMs, byte[] sums);

  /**
   * What fetches the partial at an offset of the partials topic again, unless it has gone. It is
   * empty if this spool cannot do that. A fetch throws a {@link SpoolUnavailableException} if it
   * cannot tell.
   */
  default Optional<Supplier<Optional<Partial>>> leaveInTopic(long offset) {
    return Optional.empty();
  }

  /** Says that nothing of a window will be read again. */
  default void release(long windowMs) {}

  /** Says that nothing added so far will be read again. */
  default void clear() {}
}
