package dev.weir.core.job;

/**
 * Something that the user must put right. The message says what is wrong and how to fix it, and is
 * shown without a stack trace.
 */
public class SetupException extends RuntimeException {

  private static final long serialVersionUID = 1L;

  public SetupException(String message) {
    super(message);
  }

  public SetupException(String message, Throwable cause) {
    super(message, cause);
  }
}
