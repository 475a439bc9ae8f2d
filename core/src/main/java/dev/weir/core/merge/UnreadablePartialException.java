package dev.weir.core.merge;

import dev.weir.core.sample.Partial;

/** A partial has a good checksum, but its sums are not of this job's shape. */
public final class UnreadablePartialException extends RuntimeException {

  private static final long serialVersionUID = 1;

  private final transient Partial partial;

  UnreadablePartialException(Partial partial, RuntimeException cause) {
    super("The sums of partial " + partial.header().id() + " cannot be read", cause);
    this.partial = partial;
  }

  public Partial partial() {
    return partial;
  }
}
