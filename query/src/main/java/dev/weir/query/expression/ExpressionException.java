package dev.weir.query.expression;

/** An expression that is wrong or not supported. The message says why, and what to do. */
public final class ExpressionException extends RuntimeException {

  private static final long serialVersionUID = 1L;

  ExpressionException(String message) {
    super(message);
  }
}
