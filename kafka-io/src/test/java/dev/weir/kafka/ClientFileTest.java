package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientFileTest {
  @TempDir Path folder;

  private KafkaSettings load(String lines) throws IOException {
    return KafkaSettings.load(
        "unused:9092", Files.writeString(folder.resolve("client"), lines.replace(' ', '\n')));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "request.timeout.ms=30000",
        "request.timeout.ms=60000 linger.ms=9000 retry.backoff.ms=500",
        "delivery.timeout.ms=100",
        "acks=1 enable.idempotence=false retries=0 max.in.flight.requests.per.connection=10",
        "group.id=app group.protocol=consumer session.timeout.ms=45000 transactional.id=app",
        "value.serializer=com.example.AvroSerializer basic.auth.credentials.source=USER_INFO"
      })
  void everyKindOfClientAcceptsAFileWrittenForAnotherProgram(String lines) throws IOException {
    try (ServerSocket broker = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      KafkaSettings kafka = load(lines).at("localhost:" + broker.getLocalPort());
      assertThatNoException()
          .isThrownBy(
              () -> {
                kafka
                    .producer(Map.of("transactional.id", "shard", "delivery.timeout.ms", 10_000))
                    .close(Duration.ZERO);
                kafka.producer(Map.of("enable.idempotence", false)).close(Duration.ZERO);
                KafkaSettings.closeNow(kafka.consumer(Map.of()));
                kafka.admin().close(Duration.ZERO);
              });
    }
  }

  @Test
  void aTimeoutIsKeptUnlessItWouldHoldUpAFailover() throws IOException {
    assertThat(load("request.timeout.ms=4000").with(Map.of()))
        .containsEntry("request.timeout.ms", "4000");
    assertThat(load("request.timeout.ms=30000").with(Map.of()))
        .containsEntry("request.timeout.ms", 5000);
  }

  @Test
  void aByteOrderMarkDoesNotHideTheFirstSetting() throws IOException {
    assertThat(load("\uFEFFclient.id=ads").with(Map.of())).containsEntry("client.id", "ads");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "linger.ms=soon",
        "compression.type=rar",
        "max.poll.records=0",
        "interceptor.classes=com.example.Absent",
        "sasl.client.callback.handler.class=com.example.Absent"
      })
  void aSettingThatSomeClientWouldRefuseIsNamedAtOnce(String line) {
    assertThatThrownBy(() -> load(line))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(line.substring(0, line.indexOf('=')));
  }
}
