package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ClassListTest {

  @Test
  void listsWhatANodeUsesAndLeavesOutTheOtherCommands() throws IOException {
    assertThat(ClassList.reachableFrom(RunCommand.class))
        .contains(
            "dev/weir/engine/node/Node",
            "org/apache/kafka/common/message/FetchResponseData",
            "org/eclipse/jetty/server/Server",
            "java/util/concurrent/ConcurrentLinkedQueue")
        .doesNotContain("dev/weir/cli/demo/Demo");
  }
}
