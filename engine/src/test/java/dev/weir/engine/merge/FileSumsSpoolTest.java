package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSumsSpoolTest {
  @TempDir private Path folder;

  @Test
  void sumsComeBackInAnyOrderAndNoFileIsLeft() {
    var spool = new FileSumsSpool(folder, 100);
    var first = spool.add(0, new byte[] {1, 2}).orElseThrow();
    var second = spool.add(0, new byte[] {3}).orElseThrow();
    assertThat(first.get()).containsExactly(1, 2);
    var third = spool.add(0, new byte[] {4, 5}).orElseThrow();

    assertThat(third.get()).containsExactly(4, 5);
    assertThat(second.get()).containsExactly(3);
    assertThat(folder).isEmptyDirectory();

    spool.clear();
    assertThat(spool.add(0, new byte[] {6}).orElseThrow().get()).containsExactly(6);
    spool.clear();
  }

  @Test
  void aWindowThatIsReleasedMakesRoomAndLeavesTheNextAsItIs() {
    var spool = new FileSumsSpool(folder, 4);
    assertThat(spool.add(0, new byte[3])).isPresent();
    var next = spool.add(1, new byte[] {7}).orElseThrow();
    assertThat(spool.add(1, new byte[1])).isEmpty();

    spool.release(0);
    assertThat(spool.add(1, new byte[3])).isPresent();
    assertThat(next.get()).containsExactly(7);
    spool.clear();
  }

  @Test
  void aFolderThatCannotBeWrittenHasNoRoom() {
    assertThat(new FileSumsSpool(folder.resolve("absent"), 100).add(0, new byte[1])).isEmpty();
  }
}
