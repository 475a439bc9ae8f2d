/** Keeps any one caller to a fair share of a gateway's connections, threads and memory. */
package dev.weir.gateway.limit;
