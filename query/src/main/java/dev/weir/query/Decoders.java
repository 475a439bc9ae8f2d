package dev.weir.query;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.query.json.NestedJson;

/**
 * The one place that chooses a job's decoder, so that readers, replay and recounts all read an
 * event in the same way.
 */
public final class Decoders {

  private static final Format JSON =
      job ->
          JsonDecoder.canRead(job)
              ? new JsonDecoder(job)
              : new FullDecoder(job, new NestedJson(job.fields()));

  private Decoders() {}

  /** A new decoder, for one thread. */
  public static Decoder of(Job job) {
    return JSON.decoder(job);
  }

  /** Whether a peek costs much less than a decode. If not, only skipping ranges saves CPU. */
  public static boolean hasCheapPeek(Job job) {
    return JsonDecoder.canRead(job);
  }
}
