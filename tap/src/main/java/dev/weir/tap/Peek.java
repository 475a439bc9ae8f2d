package dev.weir.tap;

import dev.weir.core.digest.Terms;
import dev.weir.core.job.Event;
import dev.weir.core.job.Stratum;
import dev.weir.query.JsonDecoder;
import java.util.Arrays;
import java.util.Optional;

/**
 * Looks at events with the reader's own decoder, so that it finds just what the reader would, in
 * any bytes at all. One thread at a time may use an instance.
 */
final class Peek {

  private final JsonDecoder decoder;
  private final Event event;
  private final int[] stratumFields;
  private final int[] summedFields;
  private final byte[] name = new byte[Stratum.MAX_BYTES];

  Peek(Terms terms) {
    decoder = new JsonDecoder(terms);
    event = new Event(terms.fields().size());
    stratumFields = terms.strata().stream().mapToInt(Integer::intValue).toArray();
    summedFields = terms.summed().stream().mapToInt(Integer::intValue).toArray();
  }

  void findSizes(Copy copy) {
    decoder.peekSizes(copy.bytes(), copy.keyLength(), copy.valueLength(), event);
    double[] sizes = new double[1 + summedFields.length];
    sizes[0] = 1;
    for (int channel = 1; channel < sizes.length; channel++) {
      sizes[channel] = (double) event.number(summedFields[channel - 1]);
    }
    copy.sizes = sizes;
  }

  /** Empty unless the key is well formed, and short enough to name a stratum. */
  Optional<Stratum> stratumOf(Copy copy) {
    if (!decoder.readKey(copy.bytes(), 0, copy.keyLength(), event)) {
      return Optional.empty();
    }
    int length = Stratum.spell(stratumFields, event, name);
    return length < 0 ? Optional.empty() : Optional.of(new Stratum(Arrays.copyOf(name, length)));
  }
}
