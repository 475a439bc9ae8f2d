package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TopicNamesTest {

  private static final TopicNames FIRST = new TopicNames("weir");

  @Test
  void onlyTheNamespaceOfALaterVersionResemblesOne() {
    assertThat(new TopicNames(FIRST.ofVersion(12).versionNamespace()).resemblesVersionOf())
        .contains("weir");
    assertThat(new TopicNames("weir.v1").resemblesVersionOf()).isEmpty();
    assertThat(new TopicNames("weir-v2").resemblesVersionOf()).isEmpty();
  }
}
