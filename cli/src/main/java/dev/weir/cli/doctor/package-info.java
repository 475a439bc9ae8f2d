/**
 * {@code weir doctor}: gathers {@link dev.weir.cli.doctor.ClusterFacts}, and says which settings
 * are worth changing.
 */
package dev.weir.cli.doctor;
