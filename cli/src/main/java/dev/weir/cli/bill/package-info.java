/** Exact totals as CSV: from the input for {@code recount}, and from results for {@code bill}. */
package dev.weir.cli.bill;
