package dev.weir.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.Partial;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Anybody who may write to one of a job's topics can leave any bytes there, for good. */
class RecordFuzzTest {

  private static final int TRIES = 5000;

  private final Random random = new Random(1);
  private final List<RecordKind> kinds = RecordKind.all();

  @Test
  void aDamagedRecordIsRefused() {
    for (RecordKind kind : kinds) {
      assertThat(kind.parser().apply(kind.sample())).as(kind.name()).isPresent();
      assertThat(kind.parser().apply(null)).as(kind.name()).isEmpty();
      for (int i = 0; i < TRIES; i++) {
        byte[] damaged = damage(kind.sample());
        if (!Arrays.equals(damaged, kind.sample())) {
          assertThat(kind.parser().apply(damaged)).as(kind.name()).isEmpty();
        }
      }
    }
  }

  @Test
  void nonsenseWithAGoodChecksumNeitherThrowsNorExhaustsMemory() {
    for (RecordKind reader : kinds) {
      for (int i = 0; i < TRIES; i++) {
        byte[] sample = (i % 2 == 0 ? reader : kinds.get(random.nextInt(kinds.size()))).sample();
        byte[] body = damage(Arrays.copyOf(sample, sample.length - Integer.BYTES));
        assertThat(reader.parser().apply(new WireWriter().copy(body, 0, body.length).seal()))
            .isNotNull();
      }
    }
  }

  @Test
  void noOtherRecordPassesForOneThatAnswersRestOn() {
    for (RecordKind other : kinds) {
      byte[] bytes = other.sample();
      assertThat(Partial.parse(bytes).isPresent()).isEqualTo(other.name().equals("partial"));
      assertThat(PublicationLedger.parse(bytes).isPresent())
          .isEqualTo(other.name().equals("ledger"));
      assertThat(SamplePlan.parse(bytes).isPresent()).isEqualTo(other.name().equals("plan"));
    }
  }

  /** Overwrites a few bytes, often with a run that reads as a huge number, and may cut it short. */
  private byte[] damage(byte[] original) {
    byte[] bytes = original.clone();
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int run = random.nextBoolean() ? 0 : Math.min(random.nextInt(10), bytes.length - 1 - at);
      Arrays.fill(bytes, at, at + run, (byte) 0xFF);
      bytes[at + run] = (byte) random.nextInt(random.nextBoolean() ? 8 : 256);
    }
    return random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(2 * bytes.length)) : bytes;
  }
}
