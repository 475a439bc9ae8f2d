/**
 * The HTTP side of a node. {@code log} follows the results topic into a {@code store}, {@code http}
 * answers from it, {@code auth} says who may see what, and {@code health} diagnoses the job.
 */
package dev.weir.gateway;
