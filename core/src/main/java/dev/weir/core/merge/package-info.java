/**
 * From partials to a result. {@link dev.weir.core.merge.Merger} says when a window is due, {@link
 * dev.weir.core.merge.PartialSelection} chooses partials that share no offset, {@link
 * dev.weir.core.merge.WindowSums} adds them up, and {@link dev.weir.core.merge.ResultBuilder} makes
 * the rows. {@link dev.weir.core.merge.SamplePlanner} then plans the next window's sample.
 */
package dev.weir.core.merge;
