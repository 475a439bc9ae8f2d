/**
 * The statistics: point estimates and their bounds. Nothing here knows of partitions or queries.
 *
 * <ul>
 *   <li>Events that were scanned and not decoded: ratio estimation with the peeked size as the
 *       auxiliary variable, in {@link dev.weir.core.estimate.RatioEstimator}.
 *   <li>Offsets that were skipped: cluster sampling, in {@link
 *       dev.weir.core.estimate.BlockVarianceEstimator} and {@link
 *       dev.weir.core.estimate.SkippedSumEstimate}.
 *   <li>Breakdowns: the {@link dev.weir.core.estimate.HorvitzThompsonEstimator}.
 *   <li>What no sample showed: {@link dev.weir.core.estimate.PeerOutlierAllowance} and {@link
 *       dev.weir.core.estimate.LargeEventRateEstimator}.
 * </ul>
 *
 * <p>{@code docs/internals/estimators.md} has the formulas and their sources.
 */
package dev.weir.core.estimate;
