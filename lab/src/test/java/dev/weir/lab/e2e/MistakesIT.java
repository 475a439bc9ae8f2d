package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.Child;
import dev.weir.cli.local.Ports;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each mistake gets a message with the fix, a non-zero exit and no stack trace. */
class MistakesIT {

  @TempDir private Path folder;

  @Test
  void sqlThatCannotBeBounded() {
    try (Site site = new Site(folder)) {
      Path job = site.write("max.yaml", JobFile.defaultText().replace("SUM(", "MAX("));

      assertExplained(site.start("run", "--data-dir", folder, "--job", job), "MAX");
    }
  }

  @Test
  void aBrokerThatIsNotThere() {
    try (Site site = new Site(folder)) {
      String nobody = "127.0.0.1:" + Ports.free();
      site.connectWith("--bootstrap", nobody);

      assertExplained(site.start("status"), nobody, "--bootstrap");
    }
  }

  @Test
  void anInputTopicThatKeepsTheProducersClock() throws Exception {
    try (Site site = new Site(folder)) {
      site.createInput(1, "CreateTime");
      Child doctor = site.start("doctor", "--topic", site.input());

      assertExplained(site.startNode(), site.input(), "message.timestamp.type=LogAppendTime");
      assertThat(doctor.awaitExit(Site.PATIENCE)).isEqualTo(1);
      assertThat(doctor.output()).contains("FATAL", "message.timestamp.type=LogAppendTime");
    }
  }

  @Test
  void aTopicThatKafkaWillNotCreate() throws Exception {
    try (Site site = new Site(folder);
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "LogAppendTime");
      String clock = site.topics().clock();
      // Kafka refuses a name that differs from another only in dots and underscores.
      admin.createTopics(List.of(new NewTopic(clock.replace('.', '_'), 1, (short) 1))).all().get();

      assertExplained(
          site.startNode(),
          "--topic " + clock + " --create",
          "--config message.timestamp.type=LogAppendTime");
    }
  }

  static void assertExplained(Child command, String... words) {
    assertThat(command.awaitExit(Site.PATIENCE)).as(command::output).isEqualTo(1);
    assertThat(command.output()).containsOnlyOnce("weir: ").contains(words).doesNotContain("\tat ");
  }
}
