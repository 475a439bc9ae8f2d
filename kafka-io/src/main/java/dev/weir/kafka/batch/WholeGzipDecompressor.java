package dev.weir.kafka.batch;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.slf4j.LoggerFactory;

/**
 * The fast path for gzip: libdeflate, which takes half of zlib's time but unpacks only all at once.
 * It only accepts. A batch that is damaged, large or of several members goes to the {@link
 * GzipDecompressor}, as all do where the library does not load. One thread owns an instance.
 */
final class WholeGzipDecompressor {
  static final int DECLINED = -1;

  private static final int MOST_BYTES = 6 << 20;
  private static final int SHORTEST_MEMBER = 18;
  private static final int FLAGS = 3;
  private static final boolean IS_AVAILABLE = isAvailable();

  private LibdeflateDecompressor library;
  private byte[] packed = {};

  private static boolean isAvailable() {
    try {
      new LibdeflateDecompressor().close();
      return true;
    } catch (LinkageError | RuntimeException e) {
      LoggerFactory.getLogger(WholeGzipDecompressor.class)
          .info("gzip is read by the JDK, since libdeflate did not load: {}", e.toString());
      return false;
    }
  }

  /** The length that some gzip says that it unpacks to, or {@link #DECLINED}. */
  int claimedBytes(ByteBuffer gzip) {
    // Of a header's optional parts, libdeflate does not check the checksum.
    if (!IS_AVAILABLE
        || gzip.limit() < SHORTEST_MEMBER
        || gzip.limit() > MOST_BYTES / 4
        || gzip.get(FLAGS) != 0) {
      return DECLINED;
    }
    int bytes = gzip.order(ByteOrder.LITTLE_ENDIAN).getInt(gzip.limit() - Integer.BYTES);
    return bytes < 0 || bytes > MOST_BYTES ? DECLINED : bytes;
  }

  /** Says whether it was one sound member of the length that it claimed. */
  boolean unpack(ByteBuffer gzip, byte[] into, int claimedBytes) {
    int length = gzip.limit();
    library = library == null ? new LibdeflateDecompressor() : library;
    packed = packed.length < length ? new byte[length + length / 4] : packed;
    gzip.get(0, packed, 0, length);
    try {
      var done = library.gzipDecompressEx(packed, 0, length, into, 0, claimedBytes);
      return done.inputBytesConsumed() == length && done.outputBytesProduced() == claimedBytes;
    } catch (LibdeflateException malformed) {
      return false;
    }
  }
}
