/** Benchmarks of the gateway under thousands of streaming clients. */
package dev.weir.lab.subscribers;
