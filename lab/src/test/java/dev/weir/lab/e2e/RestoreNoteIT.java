package dev.weir.lab.e2e;

import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreNoteIT {

  private static final int ONE_MORE_THAN_THE_SEATS = 3;

  @Test
  void aMergerWithoutAShardAlsoNotesHowFarKafkaHasGot(@TempDir Path folder) throws Exception {
    try (Site site = new Site(folder)) {
      site.createInput(1, "LogAppendTime");
      for (int node = 0; node < ONE_MORE_THAN_THE_SEATS; node++) {
        site.startNode("--roles", "merger");
      }

      for (int node = 0; node < ONE_MORE_THAN_THE_SEATS; node++) {
        Path note = folder.resolve("node-" + node).resolve("input-ends.txt");
        await()
            .atMost(Site.PATIENCE)
            .until(() -> Files.exists(note) && Files.readString(note).matches("(?s)0*[1-9].*"));
      }
    }
  }
}
