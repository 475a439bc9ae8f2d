package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSumsSpoolTest {
  @TempDir private Path folder;

  @Test
  void sumsComeBackInAnyOrderAndNoFileIsLeft() {
    var spool = new FileSumsSpool(folder);
    var first = spool.add(new byte[] {1, 2}).orElseThrow();
    var second = spool.add(new byte[] {3}).orElseThrow();
    assertThat(first.get()).containsExactly(1, 2);
    var third = spool.add(new byte[] {4, 5}).orElseThrow();

    assertThat(third.get()).containsExactly(4, 5);
    assertThat(second.get()).containsExactly(3);
    assertThat(folder).isEmptyDirectory();

    spool.clear();
    assertThat(spool.add(new byte[] {6}).orElseThrow().get()).containsExactly(6);
    spool.clear();
  }

  @Test
  void aFolderThatCannotBeWrittenHasNoRoom() {
    assertThat(new FileSumsSpool(folder.resolve("absent")).add(new byte[1])).isEmpty();
  }
}
