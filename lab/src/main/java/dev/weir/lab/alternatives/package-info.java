/**
 * Benchmarks of the peek and the fetch client against their alternatives. See journal/peek.md and
 * journal/fetch-client.md.
 */
package dev.weir.lab.alternatives;
