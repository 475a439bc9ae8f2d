/**
 * How the rows of many windows add up to totals with bounds, wherever they are kept. {@link
 * dev.weir.gateway.totals.TotalsRules} says what can be totalled, a {@link
 * dev.weir.gateway.totals.TotalsAccumulator} adds a range, and {@link
 * dev.weir.core.estimate.BoundAccumulator} has the rule by which bounds are added.
 */
package dev.weir.gateway.totals;
