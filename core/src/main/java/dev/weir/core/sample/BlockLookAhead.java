package dev.weir.core.sample;

import static dev.weir.core.sample.EventBlock.MOST_EVENTS;

import dev.weir.core.job.CompiledJob;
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
  final UnkeyedEvents unkeyed;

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

  // Some of the block's events: first those to peek at, and then those that are expected.
  private final int[] listedIndexes = new int[MOST_EVENTS];
  private final int[] listedStarts = new int[MOST_EVENTS];
  private final int[] listedLengths = new int[MOST_EVENTS];
  private final long[] listedSizes = new long[MOST_EVENTS];

  BlockLookAhead(CompiledJob compiled, Decoder decoder, ThresholdCache gates, StratumTable strata) {
    this.decoder = decoder;
    this.gates = gates;
    this.strata = strata;
    unkeyed = new UnkeyedEvents(compiled, decoder, strata);
    peeksByDecoding = !decoder.gainsByShedding();
  }

  /** Takes the block that begins with the current event, and says how many it has. */
  int take(EventBatch.Events at, boolean decodesAll, long decodeStream) {
    int count = at.takeBlock(block);
    byte[] buffer = at.buffer();
    strata.findKeys(buffer, block.keyStarts, block.keyLengths, count, numbers);
    unkeyed.take(buffer, block, count);
    hasPeeked = !decodesAll && peek(buffer, count, decodeStream, at.offset());
    if (decodesAll || peeksByDecoding) {
      decoder.expect(buffer, block.valueStarts, block.valueLengths, count);
    } else {
      // A decoder that is quick with single events has no use for a list.
      int expected = decoder.canDecodeAhead() ? 0 : listUnshed(count);
      decoder.expect(buffer, listedStarts, listedLengths, expected);
    }
    return count;
  }

  /** The buffer is about to be reused. */
  void finish() {
    decoder.expect(NO_BYTES, listedStarts, listedLengths, 0);
  }

  /** Peeks only at the events whose strata are being sampled, as the rest will be decoded. */
  private boolean peek(byte[] buffer, int count, long decodeStream, long firstOffset) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      soleSizes[i] = -1;
      listedIndexes[listed] = i;
      listedStarts[listed] = block.valueStarts[i];
      listedLengths[listed] = block.valueLengths[i];
      listed += gates.shedding(strata.gateOf(numbers[i]));
    }
    if (listed == 0
        || !decoder.peekSoleSizes(buffer, listedStarts, listedLengths, listed, listedSizes)) {
      return false;
    }
    for (int each = 0; each < listed; each++) {
      int i = listedIndexes[each];
      soleSizes[i] = listedSizes[each];
      ranks[i] = SamplingStage.rank(decodeStream, firstOffset + i);
    }
    return true;
  }

  /** An event of unknown size in a stratum that is being sampled is left out, as most are shed. */
  private int listUnshed(int count) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int gate = strata.gateOf(numbers[i]);
      listedStarts[listed] = block.valueStarts[i];
      listedLengths[listed] = block.valueLengths[i];
      int isDrawn = hasPeeked ? gates.keeps(gate, (double) soleSizes[i], ranks[i]) : 0;
      listed += isDrawn | (1 - gates.shedding(gate));
    }
    return listed;
  }
}
