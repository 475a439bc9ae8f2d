/**
 * Recounts: past windows computed again exactly from the log. {@link
 * dev.weir.core.recount.RecountBacklog} says which, {@link dev.weir.core.recount.ExactScan} reads
 * one partition, and {@link dev.weir.core.recount.ExactJob} adds the partitions up.
 */
package dev.weir.core.recount;
