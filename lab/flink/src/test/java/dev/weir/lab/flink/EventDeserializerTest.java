package dev.weir.lab.flink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.util.ListCollector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EventDeserializerTest {

  private static final String VALID =
      "{'x':{'cost_micros':9},'type':'click','campaign_id':'c','region':'r','cost_micros':7}";

  @ParameterizedTest
  @EnumSource
  void aWellFormedKeyIsTheAuthority(JobVariant variant) throws Exception {
    assertThat(read(variant, "k|s|impression", VALID))
        .containsExactly("k|s", FlinkAdEvent.IMPRESSION, 7, false);
  }

  @ParameterizedTest
  @EnumSource
  void anyOtherKeyIsIgnored(JobVariant variant) throws Exception {
    for (String key :
        List.of("", "k|s", "|s|click", "k||click", "k|s|view", "k|s|t|click", "\u00ff|s|click")) {
      assertThat(read(variant, key, VALID))
          .as(key)
          .containsExactly("c|r", FlinkAdEvent.CLICK, 7, false);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anInvalidEventCountsOnlyUnderAKeyAndAtNoCost(JobVariant variant) throws Exception {
    List<String> invalid =
        List.of(
            "",
            "[" + VALID + "]",
            VALID + "{}",
            VALID.substring(0, VALID.length() - 1),
            VALID.replace(":7", ":7.5"),
            VALID.replace(":7", ":'$7'"),
            VALID.replace(":7", ":-7"),
            VALID.replace(":7", ":1000001"),
            VALID.replace(":7", ":7,'region':null"),
            VALID.replace("'c'", "''"),
            VALID.replace("click", "view"),
            VALID.replace(":9", ":'\u00c0\u0080'"),
            VALID.replace("9", "[".repeat(999) + "]".repeat(999)));
    for (String value : invalid) {
      assertThat(read(variant, "k|s|click", value))
          .as(value)
          .containsExactly("k|s", FlinkAdEvent.CLICK, 0, true);
      assertThat(read(variant, "", value))
          .as(value)
          .containsExactly(CampaignRegionKey.NONE, FlinkAdEvent.UNKNOWN, 0, true);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBarInANameSurvivesTheShuffle(JobVariant variant) throws Exception {
    String groupKey = (String) read(variant, "", VALID.replace("'c'", "'|a|b'")).get(0);
    assertThat(CampaignRegionKey.of(groupKey)).isEqualTo(new CampaignRegionKey("|a|b", "r"));
  }

  /** Each character stands for one byte, and a single quote for a double one. */
  private static List<Object> read(JobVariant variant, String key, String value) throws Exception {
    EventDeserializer schema = variant.schema();
    schema.open(null);
    List<FlinkAdEvent> events = new ArrayList<>();
    byte[] bytes = value.replace('\'', '"').getBytes(ISO_8859_1);
    schema.deserialize(
        new ConsumerRecord<>("t", 0, 0, key.getBytes(ISO_8859_1), bytes),
        new ListCollector<>(events));
    assertThat(events).hasSize(1);
    FlinkAdEvent event = events.get(0);
    return List.of(event.groupKey, event.kind, event.costMicros, event.invalid);
  }
}
