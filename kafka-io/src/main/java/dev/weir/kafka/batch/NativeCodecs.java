package dev.weir.kafka.batch;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.OSInfo;
import org.xerial.snappy.SnappyError;

/**
 * Loads the native code of zstd and snappy. Left alone, each would unpack it into {@code
 * java.io.tmpdir} at the first batch that needs it, and fail for good if that were full just then.
 * LZ4 falls back on Java.
 */
public final class NativeCodecs {

  private static final Logger LOG = LoggerFactory.getLogger(NativeCodecs.class);
  private static final List<String> FOLDER_PROPERTIES =
      List.of("ZstdTempFolder", "org.xerial.snappy.tempdir");
  private static final byte BATCH_FORMAT = 2;

  private static boolean isLoaded;

  private NativeCodecs() {}

  /**
   * Falls back on the copies for Linux that the build unpacks beside the jars. It only warns if
   * those will not do either, since the input may never need these codecs.
   */
  public static synchronized void load() {
    for (String parent : List.of(System.getProperty("java.io.tmpdir"), "/var/tmp", "/dev/shm")) {
      try {
        if (!isLoaded) {
          loadIn(Files.createTempDirectory(Path.of(parent), "weir-codecs"));
          isLoaded = true;
        }
      } catch (IOException | KafkaException | LinkageError e) {
        LOG.warn("Cannot unpack the code for zstd and snappy into {}: {}", parent, e.toString());
      }
    }
    try {
      if (!isLoaded) {
        loadUnpacked();
        isLoaded = true;
      }
    } catch (IOException | URISyntaxException | KafkaException | LinkageError | SnappyError e) {
      LOG.warn("A batch in zstd or snappy will end this node: {}", e.toString());
    }
  }

  private static void loadUnpacked() throws IOException, URISyntaxException {
    Path jar = Path.of(Native.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Path folder = jar.resolveSibling("native");
    String zstd = System.mapLibraryName("zstd-jni-" + ZstdVersion.VERSION);
    String snappy = "org/xerial/snappy/native/" + OSInfo.getNativeLibFolderPathForCurrentOS();
    Path ofZstd = folder.resolve(Path.of("linux", System.getProperty("os.arch"), zstd));
    if (!Files.exists(ofZstd)) {
      throw new UnsatisfiedLinkError("There is no " + ofZstd);
    }
    System.setProperty("ZstdNativePath", ofZstd.toString());
    System.setProperty("org.xerial.snappy.lib.path", folder.resolve(snappy).toString());
    loadBoth();
  }

  private static void loadBoth() throws IOException {
    Native.load(); // First, since it is the larger, and only it can be tried again.
    Compression.snappy().build().wrapForOutput(new ByteBufferOutputStream(0), BATCH_FORMAT).close();
  }

  private static void loadIn(Path folder) throws IOException {
    List<String> unset =
        FOLDER_PROPERTIES.stream().filter(name -> System.getProperty(name) == null).toList();
    unset.forEach(name -> System.setProperty(name, folder.toString()));
    try {
      loadBoth();
    } finally {
      unset.forEach(System::clearProperty);
      try (var files = Files.newDirectoryStream(folder)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(folder);
    }
  }
}
