/**
 * Recent results in bounded memory, and totals over them. {@link
 * dev.weir.gateway.store.ResultStore} is the entry, and {@link
 * dev.weir.core.estimate.BoundAccumulator} has the rule by which bounds are added.
 */
package dev.weir.gateway.store;
