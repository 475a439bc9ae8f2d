package dev.weir.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NativeCodecsTest {

  /** Uses a codec in a process that has not loaded it yet. */
  static final class FirstUse {
    private FirstUse() {}

    public static void main(String[] args) throws IOException {
      if (Boolean.parseBoolean(args[1])) {
        NativeCodecs.load();
      }
      try (var out =
          Compression.of(args[0]).build().wrapForOutput(new ByteBufferOutputStream(0), (byte) 2)) {
        out.write(new byte[100]);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy"})
  void aLoadedCodecNeedsNoTemporaryFolder(String codec, @TempDir Path folder) throws Exception {
    Path unusable = Files.createFile(folder.resolve("file"));

    assertThat(exitOf(codec, "-Djava.io.tmpdir=" + unusable, false)).isNotZero();
    assertThat(exitOf(codec, "-Djava.io.tmpdir=" + unusable, true)).isZero();
  }

  private static int exitOf(String codec, String property, boolean loads) throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            property,
            "-cp",
            System.getProperty("java.class.path"),
            FirstUse.class.getName(),
            codec,
            Boolean.toString(loads))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
