package dev.weir.migrate.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.read.Checkpoint;
import dev.weir.engine.CommittedCheckpoint;
import dev.weir.engine.job.JobManifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OlderCheckpointsTest {
  private static final JobManifest VERSION = new JobManifest("file", 1000, 7, 1, "id");
  private static final Checkpoint AT = new Checkpoint(3000, 45, false, 2000, "a-B", 2, 30, 1);

  @Test
  void anOlderCheckpointShowsHowFarItsVersionHadRead() {
    String text = "1000/7 3000,45,false,2000,a-B,2,30,1 last4";

    assertThat(CommittedCheckpoint.progressIn(text, VERSION)).contains(AT);
    assertThat(CommittedCheckpoint.parse(text, VERSION)).isEmpty();
  }

  @Test
  void oneOfFormat6ShowsProgressButIsNotResumedFromSinceItsPartialsAreDiscarded() {
    JobManifest old = VERSION.next("file", 2000, 6, false);
    String theirs = new CommittedCheckpoint(old.id(), AT, null).toOffset().metadata();
    String ours = new CommittedCheckpoint(old.workId(), AT, null).toOffset().metadata();

    assertThat(CommittedCheckpoint.progressIn(theirs, old)).contains(AT);
    assertThat(CommittedCheckpoint.parse(theirs, old)).isEmpty();
    assertThat(CommittedCheckpoint.parse(ours, old)).isPresent();
  }

  @Test
  void todaysSaysWhenItWasHandedOver() {
    String text = new CommittedCheckpoint(VERSION.id(), AT, 4).toOffset().metadata();

    assertThat(CommittedCheckpoint.parse(text, VERSION).orElseThrow())
        .matches(
            read ->
                read.at().equals(AT) && read.isHandedOverSince(4) && !read.isHandedOverSince(5));
  }

  @Test
  void onlyTheJobsOwnAreBelieved() {
    String ofAnother = new CommittedCheckpoint("other", AT, null).toOffset().metadata();

    assertThat(
            Stream.of(
                "", "12", "{}", "null", ofAnother, "1000/8 1,2,true,1,,0", "1000/7 1,2,yes,1,,0"))
        .allMatch(text -> CommittedCheckpoint.progressIn(text, VERSION).isEmpty());
  }
}
