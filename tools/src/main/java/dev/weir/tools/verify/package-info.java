/**
 * Checks a job's results from the outside. {@code truth} computes exact answers and {@code audit}
 * compares results with them; both are pure. This package feeds them from Kafka.
 *
 * <p>None of it shares decoding, evaluating or estimating code with the engine, so that a mistake
 * there cannot cancel itself here. It takes only the parsed job, as data.
 */
package dev.weir.tools.verify;
