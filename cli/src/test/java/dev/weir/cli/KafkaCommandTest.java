package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class KafkaCommandTest {

  private static final String FLUSH = "log.flush.interval.messages";

  @Test
  void recordsAreOnDiskBeforeTheyAreAcknowledgedUnlessAFlagSaysOtherwise() {
    assertThat(settings("--data-dir", "unused")).containsEntry(FLUSH, "1");
    assertThat(settings("--data-dir", "unused", "--no-flush")).doesNotContainKey(FLUSH);
    assertThat(settings("--data-dir", "unused", "--stock")).doesNotContainKey(FLUSH);
  }

  private static Map<String, String> settings(String... arguments) {
    Map<String, String> settings = new HashMap<>();
    CommandLine.populateCommand(new KafkaCommand(), arguments)
        .describe()
        .configure((address, its) -> settings.putAll(its))
        .build();
    return settings;
  }
}
