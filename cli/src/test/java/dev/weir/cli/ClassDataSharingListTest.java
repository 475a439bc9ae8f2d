package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ClassDataSharingListTest {

  @Test
  void listsWhatANodeUsesAndLeavesOutTheOtherCommands() throws IOException {
    assertThat(ClassDataSharingList.reachableFrom(RunCommand.class))
        .contains(
            "dev/weir/engine/node/Node",
            "org/apache/kafka/common/message/FetchResponseData",
            "org/eclipse/jetty/server/Server",
            "java/util/concurrent/ConcurrentLinkedQueue")
        .doesNotContain("dev/weir/cli/demo/Demo");
  }
}
