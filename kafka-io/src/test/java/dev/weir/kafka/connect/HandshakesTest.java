package dev.weir.kafka.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  private final Handshakes handshakes = new Handshakes();

  @BeforeEach
  void beginAsManyAsMay() {
    for (int each = 0; each < Handshakes.MOST_AT_ONCE; each++) {
      assertThat(handshakes.tryBegin(each, 0)).isTrue();
    }
  }

  @Test
  void anotherBeginsWhenOneIsDone() {
    assertThat(handshakes.tryBegin("next", 100)).isFalse();
    handshakes.done(0, 0, 200);
    assertThat(handshakes.tryBegin("next", 200)).isTrue();
    assertThat(handshakes.tryBegin("last", 200)).isFalse();
    assertThat(handshakes.isOvertaken(0)).isFalse();
  }

  @Test
  void thoseOfAnIdleClientHoldUpNobody() {
    assertThat(handshakes.tryBegin("next", Handshakes.UNATTENDED_MS + 1)).isTrue();
  }

  @Test
  void thoseLostInAnOutageAreOvertaken() {
    long nowMs = Handshakes.EXTRA_EVERY_MS;
    IntStream.range(0, Handshakes.MOST_AT_ONCE).forEach(each -> handshakes.attend(each, nowMs));
    assertThat(handshakes.tryBegin("extra", nowMs)).isTrue();
    assertThat(handshakes.tryBegin("another", nowMs)).isFalse();
    handshakes.done("extra", nowMs, nowMs + 5);
    assertThat(handshakes.isOvertaken(0)).isTrue();
  }
}
