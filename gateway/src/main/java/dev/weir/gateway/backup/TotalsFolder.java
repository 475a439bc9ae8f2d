package dev.weir.gateway.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.SetupException;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SavedJob;
import dev.weir.gateway.store.SavedPeriod;
import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * A saved job in a folder. Its checksums are written last, once the other files are on the disk,
 * and nothing is read unless they all hold.
 */
public record TotalsFolder(Path path) {
  private static final String JOB = "job.json";
  private static final String ROLLUPS = "rollups";
  private static final String SUMS = "SHA256SUMS";
  private static final String DRAFT = SUMS + ".part";

  /** Stands in for the job's id, which a load chooses. */
  private static final String ORIGIN = "saved";

  /** A job, and the index of its rollups, whose parts are in the {@link RollupFile}. */
  public record Contents(SavedJob job, List<SavedPeriod> periods) {}

  private record Stored(int format, SavedJob job, List<byte[]> index) {}

  private record Label(int format) {}

  /** It takes the place only of a save that did not finish. */
  public RollupFile begin() throws IOException {
    Files.createDirectories(path);
    requireNoCopy();
    RollupFile rollups = RollupFile.toWrite(path.resolve(ROLLUPS));
    requireNoCopy(); // Another save may have finished before this one had the lock.
    return rollups.emptied();
  }

  private void requireNoCopy() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      List<String> names = files.map(file -> file.getFileName().toString()).toList();
      if (!List.of(JOB, ROLLUPS, DRAFT).containsAll(names)
          || (names.contains(JOB) && !names.contains(ROLLUPS))) {
        throw new SetupException(
            "%s is not empty, and a save replaces nothing. Give --to a new folder."
                .formatted(path));
      }
    }
  }

  /** Call it while the file of rollups is still open, and so locked. */
  public void finish(Contents contents, RollupFile rollups) throws IOException {
    rollups.force();
    List<byte[]> index = contents.periods.stream().map(each -> each.toBytes(ORIGIN)).toList();
    write(JOB, JsonRecords.write(new Stored(JobManifest.FORMAT, contents.job, index)));
    write(DRAFT, sums().getBytes(UTF_8));
    Files.move(path.resolve(DRAFT), path.resolve(SUMS), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel folder = FileChannel.open(path)) {
      folder.force(true);
    }
  }

  private void write(String name, byte[] bytes) throws IOException {
    try (FileChannel file =
        FileChannel.open(Files.write(path.resolve(name), bytes), StandardOpenOption.WRITE)) {
      file.force(true);
    }
  }

  /** As {@code sha256sum} writes them. */
  private String sums() throws IOException {
    return lineOf(JOB) + lineOf(ROLLUPS);
  }

  private String lineOf(String name) throws IOException {
    try (InputStream file = Files.newInputStream(path.resolve(name))) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      new DigestInputStream(file, digest).transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digest.digest()) + "  " + name + "\n";
    } catch (NoSuchAlgorithmException everyJavaHasIt) {
      throw new IllegalStateException(everyJavaHasIt);
    }
  }

  /** Checks every byte of the copy, and throws {@link SetupException} unless it is whole. */
  public Contents read() throws IOException {
    if (!Files.isDirectory(path)) {
      throw new SetupException("There is no folder %s. Check --from.".formatted(path));
    }
    for (String name : List.of(SUMS, JOB, ROLLUPS)) {
      if (!Files.isRegularFile(path.resolve(name))) {
        throw refusal("it has no file " + name + ", as when a save did not finish");
      }
    }
    if (!sums().equals(new String(Files.readAllBytes(path.resolve(SUMS)), UTF_8))) {
      throw refusal("its files do not match " + SUMS);
    }
    byte[] json = Files.readAllBytes(path.resolve(JOB));
    if (JsonRecords.parse(json, Label.class).map(Label::format).orElse(0) > JobManifest.FORMAT) {
      throw new SetupException("A later version of Weir saved %s. Use that one.".formatted(path));
    }
    Stored stored =
        JsonRecords.parse(json, Stored.class)
            .filter(its -> its.job != null && its.index != null)
            .orElseThrow(() -> refusal(JOB + " is not a saved job"));
    return new Contents(
        stored.job,
        stored.index.stream()
            .map(entry -> SavedPeriod.parse(entry, ORIGIN))
            .map(entry -> entry.orElseThrow(() -> refusal("its index is damaged")))
            .toList());
  }

  public RollupFile rollups() throws IOException {
    return RollupFile.toRead(path.resolve(ROLLUPS));
  }

  private SetupException refusal(String why) {
    return new SetupException(
        "%s is not a whole copy: %s. Nothing is loaded. Use another copy.".formatted(path, why));
  }
}
