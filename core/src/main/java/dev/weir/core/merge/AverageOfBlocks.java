package dev.weir.core.merge;

/**
 * What a group's sampled blocks show of one of its averages. A block's residual here is its sum,
 * less its count times the average. A batch can stand out by that, and in neither of the two.
 *
 * @param top the source of the sum
 * @param bottom the source of the count
 * @param lowest the largest of the negative residuals, as a positive number
 */
record AverageOfBlocks(int measure, int top, int bottom, double lowest, double highest) {}
