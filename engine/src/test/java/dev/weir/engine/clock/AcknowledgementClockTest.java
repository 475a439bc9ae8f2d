package dev.weir.engine.clock;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class AcknowledgementClockTest {
  @Test
  void theMachinesTimeNeverStandsInForAFirstReading() throws IOException {
    try (var silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      var kafka = new KafkaSettings("127.0.0.1:" + silent.getLocalPort(), Map.of());
      var clock = new AcknowledgementClock(kafka, null, new TopicNames("weir"));
      try {
        assertThatThrownBy(clock::awaitFirstReading).isInstanceOf(TimeoutException.class);
      } finally {
        clock.finish();
      }
    }
  }
}
