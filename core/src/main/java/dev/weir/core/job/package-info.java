/**
 * A job as plain data: its fields, queries and deadlines. {@link dev.weir.core.job.CompiledJob}
 * reduces the queries to the sums that readers keep, and {@link dev.weir.core.job.DeadlineSchedule}
 * divides the time after a window's end.
 */
package dev.weir.core.job;
