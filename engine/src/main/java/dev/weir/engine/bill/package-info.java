/**
 * Exact totals of a past range, from the input and with no node, for {@code weir recount} and
 * {@code weir bill}. {@link dev.weir.engine.bill.TimeRangeRecount} is the entry.
 */
package dev.weir.engine.bill;
