package dev.weir.tools.verify.audit;

/**
 * A result, and how the log delivered it.
 *
 * @param transaction the same for records that became visible together, and only for those
 * @param appendedMs the log's stamp on the record
 * @param committedMs the log's stamp on the commit that made it visible
 */
public record ResultWithCommitTime(
    ParsedResultRecord result, long transaction, long appendedMs, long committedMs) {}
