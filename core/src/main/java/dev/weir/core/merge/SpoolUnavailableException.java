package dev.weir.core.merge;

/** A {@link SumsSpool} cannot be reached for now, which says nothing against what it holds. */
public final class SpoolUnavailableException extends RuntimeException {

  private static final long serialVersionUID = 1;

  public SpoolUnavailableException(String message, RuntimeException cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
