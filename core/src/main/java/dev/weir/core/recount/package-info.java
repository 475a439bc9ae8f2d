/**
 * Recounts and bills: past windows computed again exactly from the log. {@link
 * dev.weir.core.recount.RecountBacklog} says which windows need it. A {@link
 * dev.weir.core.recount.CompletenessCheckedRead} reads one partition and judges whether it is
 * whole, against the {@link dev.weir.core.recount.PublishedOffsetRanges}. It feeds an {@link
 * dev.weir.core.recount.ExactPartitionScan} for a recount, or {@link
 * dev.weir.core.recount.ExactTotals} for a bill.
 */
package dev.weir.core.recount;
