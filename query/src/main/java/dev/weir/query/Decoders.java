package dev.weir.query;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;

/**
 * The one place that chooses a job's decoder, so that readers, replay and recounts all read an
 * event in the same way.
 */
public final class Decoders {

  private static final Format JSON = JsonDecoder::new;

  private Decoders() {}

  /** A new decoder, for one thread. */
  public static Decoder of(Job job) {
    return JSON.decoder(job);
  }
}
