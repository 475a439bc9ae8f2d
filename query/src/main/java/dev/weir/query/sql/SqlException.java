package dev.weir.query.sql;

/** SQL that is wrong, or that Weir cannot bound. The message says which, and gives the fix. */
public final class SqlException extends RuntimeException {

  private static final long serialVersionUID = 1L;

  SqlException(String problem, String fix) {
    super(problem + ". " + fix);
  }

  SqlException(String problemAndFix) {
    super(problemAndFix);
  }
}
