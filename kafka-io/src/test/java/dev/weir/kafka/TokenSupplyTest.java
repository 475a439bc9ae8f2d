package dev.weir.kafka;

import static dev.weir.kafka.TokenSupply.State.AWAITED;
import static dev.weir.kafka.TokenSupply.State.REFUSED;
import static dev.weir.kafka.TokenSupply.State.USABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.time.Instant;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class TokenSupplyTest {
  private long nowMs = 1_000_000;
  private final TokenSupply supply = new TokenSupply(() -> Instant.ofEpochMilli(nowMs));

  @Test
  void aTokenOutlastsItsProviderButIsWithheldJustBeforeItExpires() {
    supply.received(nowMs + 100_000);
    supply.failed(new KafkaException(new SocketTimeoutException()));
    nowMs += 94_000;
    assertThat(supply.state()).isEqualTo(USABLE);
    nowMs += 2000;
    assertThat(supply.state()).isEqualTo(AWAITED);
  }

  @Test
  void aShortTokenIsWithheldBeforeAConnectionWouldRenewItTwiceInASecond() {
    supply.received(nowMs + 6000);
    nowMs += 4400;
    assertThat(supply.state()).isEqualTo(USABLE);
    nowMs += 400;
    assertThat(supply.state()).isEqualTo(AWAITED);
  }

  @Test
  void brokersJudgeATokenThatHadExpiredByThisClockWhenItCame() {
    supply.received(nowMs - 1);
    assertThat(supply.state()).isEqualTo(USABLE);
  }

  @Test
  void anUnknownCertificateIsAMistakeOnlyUntilTheSettingsHaveWorked() {
    var failure = new KafkaException(new IOException(new CertificateException()));
    supply.failed(failure);
    assertThat(supply.state()).isEqualTo(REFUSED);

    supply.received(nowMs + 1000);
    nowMs += 1000;
    supply.failed(failure);
    assertThat(supply.state()).isEqualTo(AWAITED);
  }
}
