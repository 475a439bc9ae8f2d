/**
 * How much to sample, and on which thread. A merger's {@link dev.weir.core.control.SamplePlan}
 * gives each stratum its reservoir capacity, and readers hold the latest ones as {@link
 * dev.weir.core.control.LatestSamplePlans}. The load shedder itself is in {@code core.read}.
 */
package dev.weir.core.control;
