package dev.weir.lab.faults.rig;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** One host's wall clock, which libfaketime reads from a file once a second. */
public final class SkewableHostClock {

  private static final Optional<Path> LIBRARY =
      Stream.of("x86_64-linux-gnu", "aarch64-linux-gnu", "", "../lib64")
          .map(folder -> Path.of("/usr/lib", folder, "faketime/libfaketime.so.1"))
          .filter(Files::exists)
          .findFirst();

  private final Path file;

  public SkewableHostClock(Path file) {
    this.file = file;
    shift(0);
  }

  public static boolean isPossible() {
    return LIBRARY.isPresent();
  }

  /** The words that run a command by this clock. Its monotonic clock stays true. */
  public List<String> prefix() {
    return List.of(
        "env",
        "LD_PRELOAD=" + LIBRARY.orElseThrow(),
        "FAKETIME_TIMESTAMP_FILE=" + file,
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0");
  }

  public void shift(double seconds) {
    Shell.run(
        "echo $2 >\"$1.new\"; mv \"$1.new\" \"$1\"",
        file,
        String.format(Locale.ROOT, "%+.3f", seconds));
  }
}
