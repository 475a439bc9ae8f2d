/**
 * Recent results and their rollups, in bounded memory, and which of them cover a range. {@link
 * dev.weir.gateway.store.ResultStore} is the entry.
 */
package dev.weir.gateway.store;
