package dev.weir.core.merge;

import dev.weir.core.sample.Partial;

/** A partial has a good checksum, but its sums are not of this job's shape. */
public final class UnreadablePartialException extends RuntimeException {

  private static final long serialVersionUID = 1;

  private final transient Partial partial;

  private UnreadablePartialException(Partial partial, RuntimeException cause) {
    super("The sums of partial " + partial.header().id() + " cannot be read", cause);
    this.partial = partial;
  }

  /** What to throw after a failure to read a partial's sums, which may not be its fault. */
  static RuntimeException blaming(Partial partial, RuntimeException failure) {
    return failure instanceof SpoolUnavailableException
        ? failure
        : new UnreadablePartialException(partial, failure);
  }

  public Partial partial() {
    return partial;
  }
}
