package dev.weir.gateway.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.SetupException;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SavedJob;
import dev.weir.gateway.store.SavedPart;
import dev.weir.gateway.store.ShardQuarterHourSums.Edition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TotalsFolderTest {
  private static final Edition EDITION = new Edition(1, 0, true);
  private static final SavedJob JOB =
      new SavedJob(
          "weir",
          20_000,
          List.of(new JobManifest("text", 0, 7, 1, "id")),
          List.of(),
          List.of(),
          List.of(new SavedJob.Landmark("input", 0, 5, List.of(-1L), false, true)),
          List.of(new SavedJob.Closing("input", "id", 0, 9)),
          Map.of());

  @TempDir private Path path;

  private TotalsFolder saved() throws IOException {
    var folder = new TotalsFolder(path);
    try (RollupFile file = folder.begin()) {
      file.write(SavedPart.Tier.QUARTERS, EDITION, out -> out.text("sums"));
      folder.finish(new TotalsFolder.Contents(JOB, List.of()), file);
    }
    return folder;
  }

  @Test
  void aCopyWithAnyByteChangedOrAnyFileCutOrAbsentIsRefused() throws IOException {
    TotalsFolder folder = saved();
    assertThat(folder.read().job()).isEqualTo(JOB);
    for (String name : List.of("job.json", "rollups", "SHA256SUMS")) {
      Path file = path.resolve(name);
      byte[] whole = Files.readAllBytes(file);
      for (int at = 0; at < whole.length; at++) {
        byte[] changed = whole.clone();
        changed[at] ^= 1;
        for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
          Files.write(file, damaged);
          assertThatThrownBy(folder::read).hasMessageContaining("is not a whole copy");
        }
      }
      Files.delete(file);
      assertThatThrownBy(folder::read).hasMessageContaining("has no file " + name);
      Files.write(file, whole);
    }
  }

  @Test
  void aSaveReplacesOnlyOneThatDidNotFinish() throws IOException {
    try (RollupFile unfinished = new TotalsFolder(path).begin()) {
      unfinished.write(SavedPart.Tier.DAYS, EDITION, out -> out.bytes(new byte[1000]));
    }
    TotalsFolder folder = saved();

    assertThat(Files.size(path.resolve("rollups"))).isLessThan(1000);
    assertThatThrownBy(folder::begin).isInstanceOf(SetupException.class);
    assertThat(folder.read().job()).isEqualTo(JOB);
  }

  @Test
  void aPartOfManyPiecesIsCopiedByteForByteAndADamagedOneCountsAsGone() throws IOException {
    byte[] content = new byte[1_300_000];
    new Random(1).nextBytes(content);
    byte[] sealed = new WireWriter().bytes(content).seal();
    var inKafka = new SavedPart(EDITION, SavedPart.Tier.DAYS, 5, 10, 12);
    try (RollupFile file = new TotalsFolder(path.resolve("a")).begin();
        RollupFile other = new TotalsFolder(path.resolve("b")).begin()) {
      SavedPart copy = file.copyTo(other, file.add(inKafka, List.of(ByteBuffer.wrap(sealed))));
      List<Optional<byte[]>> read = new ArrayList<>();
      other.read(
          List.of(copy),
          null,
          (part, pieces) -> read.add(WireReader.parsePieces(pieces, WireReader::bytes)));
      assertThat(read.get(0).orElseThrow()).isEqualTo(content);

      sealed[9] ^= 1;
      assertThat(file.add(inKafka, List.of(ByteBuffer.wrap(sealed)))).matches(RollupFile::isGone);
    }
  }
}
