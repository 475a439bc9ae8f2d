/**
 * Results as a gateway holds them. A {@link dev.weir.gateway.row.WindowResult} has a {@link
 * dev.weir.gateway.row.ShardResult} for each shard, with its rows and its place in the log.
 */
package dev.weir.gateway.row;
