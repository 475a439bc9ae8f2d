package dev.weir.engine.block;

import dev.weir.core.format.FormatFeature;
import dev.weir.core.job.Job;

/** In which forms a version of a job publishes rows, and with which of Kafka's codecs. */
public record ResultLayout(boolean hasJsonRows, boolean hasBlocks, String codec) {
  public static ResultLayout of(Job job, int format) {
    boolean hasBlocks = FormatFeature.BLOCKS.isIn(format);
    return new ResultLayout(
        job.output().hasJsonRows() || !hasBlocks, hasBlocks, job.output().codec());
  }
}
