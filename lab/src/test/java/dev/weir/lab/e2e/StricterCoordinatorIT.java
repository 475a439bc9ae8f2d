package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StricterCoordinatorIT {

  @TempDir private Path folder;

  @Test
  void aNodeJoinsAgainWhenItsCoordinatorComesToDemandALongerSession() throws Exception {
    List<Map<String, String>> settings = new ArrayList<>();
    var builder = LocalKafka.in(folder.resolve("kafka")).configure((at, own) -> settings.add(own));
    try (Site site = new Site(folder);
        LocalKafka kafka = builder.start();
        Admin admin = kafka.settings().admin()) {
      admin.createTopics(List.of(new NewTopic(site.input(), 1, (short) 1))).all().get();
      site.connectWith("--bootstrap", kafka.bootstrap());
      ChildProcess node = site.startNode("--roles", "reader");
      String group = site.topics().group();
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(() -> !members(admin, group).isEmpty());

      kafka.broker(0).kill();
      settings.get(0).put("group.min.session.timeout.ms", "6000");
      kafka.broker(0).start();

      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(
              () -> {
                if (node.output().contains("wants a longer session")) {
                  return !members(admin, group).isEmpty();
                }
                if (node.isAlive()) { // Only a member that joins is asked for its timeout.
                  var all = new RemoveMembersFromConsumerGroupOptions();
                  admin.removeMembersFromConsumerGroup(group, all).all().get();
                }
                return !node.isAlive();
              });
      assertThat(node.isAlive()).as(node::output).isTrue();
    }
  }

  private static List<String> members(Admin admin, String group) throws Exception {
    return admin.describeConsumerGroups(List.of(group)).all().get().get(group).members().stream()
        .map(MemberDescription::consumerId)
        .toList();
  }
}
