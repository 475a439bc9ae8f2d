/**
 * From record batches to partials. A {@link dev.weir.core.sample.BatchScanner} passes each event to
 * the {@link dev.weir.core.sample.EventSampler}, which counts it in its stratum and decodes it with
 * probability proportional to its size ({@link dev.weir.core.sample.PpsReservoir}). All of it is a
 * pure function of the seed, the log and the {@link dev.weir.core.sample.SamplingRecord}, which is
 * what makes replay exact.
 */
package dev.weir.core.sample;
