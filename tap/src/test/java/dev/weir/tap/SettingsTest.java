package dev.weir.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.serialization.LongSerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class SettingsTest {

  private static final String TAP = TapInterceptor.class.getName();

  private static Map<String, Object> config(Map<String, Object> more) {
    Map<String, Object> config = new HashMap<>();
    config.put("bootstrap.servers", "localhost:1");
    config.put("key.serializer", StringSerializer.class);
    config.put("value.serializer", StringSerializer.class.getName());
    config.put("interceptor.classes", "a.Other, " + TAP);
    config.putAll(more);
    return config;
  }

  private static Optional<String> ofInterceptor(Map<String, Object> more) {
    return TapInterceptor.objection(new Settings(config(more)), config(more));
  }

  @Test
  void aTapStaysOffUnlessAnAcknowledgementProvesAnEventSaved() {
    assertThat(new Settings(config(Map.of())).objection()).isEmpty();
    assertThat(new Settings(config(Map.of("acks", "1"))).objection()).isPresent();
    assertThat(new Settings(config(Map.of("enable.idempotence", "false"))).objection()).isPresent();
  }

  @Test
  void anInterceptorStaysOffWhereItCannotSeeWhatIsSaved() {
    assertThat(ofInterceptor(Map.of())).isEmpty();
    assertThat(ofInterceptor(Map.of("transactional.id", "t"))).isPresent();
    assertThat(ofInterceptor(Map.of("value.serializer", LongSerializer.class))).isPresent();
    assertThat(ofInterceptor(Map.of("serializer.encoding", "UTF-16"))).isPresent();
    assertThat(ofInterceptor(Map.of("interceptor.classes", TAP + ",a.Other"))).isPresent();
  }

  @Test
  void itsOwnClientsInheritTheWayToTheBrokersAndNothingElse() {
    Map<String, Object> more =
        Map.of("security.protocol", "SSL", "transactional.id", "t", "client.id", "app");

    assertThat(new Settings(config(more)).client(Map.of()))
        .containsKeys("bootstrap.servers", "security.protocol")
        .doesNotContainKeys("transactional.id", "client.id", "interceptor.classes");
  }
}
