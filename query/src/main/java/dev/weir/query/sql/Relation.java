package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import java.util.List;
import java.util.Map;

/**
 * What a SELECT of a job with several sources reads: one of them, or a UNION ALL.
 *
 * @param columns the field behind each name, in order
 * @param sources the numbers of those whose events it may have
 * @param rows passed by the events that it has
 */
record Relation(Map<String, Integer> columns, List<Integer> sources, Condition rows) {}
