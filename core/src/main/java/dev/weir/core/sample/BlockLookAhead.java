package dev.weir.core.sample;

import static dev.weir.core.sample.EventBlock.MOST_EVENTS;

import dev.weir.core.job.Decoder;

/**
 * Does for a whole block of events what changes no state: it finds their strata, peeks at their
 * sizes, and tells the decoder which will probably be decoded. Each is a short loop, so cache
 * misses overlap and vectors are full. The {@link EventSampler} then decides one event at a time,
 * and so no result depends on where blocks begin. {@code journal/block-scan.md} has the gains.
 */
final class BlockLookAhead {
  private static final byte[] NO_BYTES = {};

  final EventBlock block = new EventBlock();

  // By event. A key that is unknown now may have a stratum by its turn.
  final int[] numbers = new int[MOST_EVENTS];

  /** Negative for an event that still needs a peek of its own. */
  final long[] soleSizes = new long[MOST_EVENTS];

  final double[] ranks = new double[MOST_EVENTS];

  /** Whether the sizes and ranks are set. */
  boolean hasPeeked;

  private final Decoder decoder;
  private final ThresholdCache gates;
  private final StratumTable strata;
  private final boolean peeksByDecoding;
  private final int[] expectedStarts = new int[MOST_EVENTS];
  private final int[] expectedLengths = new int[MOST_EVENTS];

  BlockLookAhead(Decoder decoder, ThresholdCache gates, StratumTable strata) {
    this.decoder = decoder;
    this.gates = gates;
    this.strata = strata;
    peeksByDecoding = !decoder.gainsByShedding();
  }

  /** Takes the block that begins with the current event, and says how many it has. */
  int take(EventBatch.Events at, boolean decodesAll, long decodeStream) {
    int count = at.takeBlock(block);
    byte[] buffer = at.buffer();
    strata.findKeys(buffer, block.keyStarts, block.keyLengths, count, numbers);
    hasPeeked =
        !decodesAll
            && mayShed(count)
            && decoder.peekSoleSizes(
                buffer, block.valueStarts, block.valueLengths, count, soleSizes);
    if (decodesAll || peeksByDecoding) {
      decoder.expect(buffer, block.valueStarts, block.valueLengths, count);
    } else {
      int expected =
          hasPeeked ? listUnshed(count, decodeStream, at.offset()) : listUnsampled(count);
      decoder.expect(buffer, expectedStarts, expectedLengths, expected);
    }
    return count;
  }

  /** The buffer is about to be reused. */
  void finish() {
    decoder.expect(NO_BYTES, expectedStarts, expectedLengths, 0);
  }

  /** Judges by the first few events, since peeking at all is wasted while hardly any is sampled. */
  private boolean mayShed(int count) {
    for (int i = 0; i < Math.min(count, 4); i++) {
      if (gates.isShedding(strata.gateOf(numbers[i]))) {
        return true;
      }
    }
    return false;
  }

  /** An event of unknown size is left out, as most are shed. */
  private int listUnshed(int count, long decodeStream, long firstOffset) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      ranks[i] = SamplingStage.rank(decodeStream, firstOffset + i);
      int gate = strata.gateOf(numbers[i]);
      expectedStarts[listed] = block.valueStarts[i];
      expectedLengths[listed] = block.valueLengths[i];
      listed += gates.keeps(gate, (double) soleSizes[i], ranks[i]);
    }
    return listed;
  }

  /** Those that have no key, or whose stratum is decoded in full for now. */
  private int listUnsampled(int count) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      if (!gates.isShedding(strata.gateOf(numbers[i]))) {
        expectedStarts[listed] = block.valueStarts[i];
        expectedLengths[listed++] = block.valueLengths[i];
      }
    }
    return listed;
  }
}
