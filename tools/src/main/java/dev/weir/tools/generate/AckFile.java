package dev.weir.tools.generate;

import static java.util.stream.Collectors.joining;

import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The file of {@link AckedRange}s that all of a generator's threads append to as they go. */
final class AckFile {

  private final Path path;

  AckFile(Path path) {
    this.path = path;
    write("", StandardOpenOption.TRUNCATE_EXISTING);
  }

  synchronized void append(List<AckedRange> ranges) {
    write(ranges.stream().map(AckedRange::line).collect(joining()), StandardOpenOption.APPEND);
  }

  private void write(String text, StandardOpenOption mode) {
    try {
      Files.writeString(path, text, StandardOpenOption.CREATE, mode);
    } catch (IOException e) {
      throw new SetupException("Cannot write " + path + ". Check the path in --acks.", e);
    }
  }
}
