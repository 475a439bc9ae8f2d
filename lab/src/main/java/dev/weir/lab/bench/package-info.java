/**
 * Benchmarks that run Weir and its rivals as real processes on the same load. See
 * docs/internals/benchmarks.md.
 */
package dev.weir.lab.bench;
