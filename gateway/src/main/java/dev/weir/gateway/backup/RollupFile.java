package dev.weir.gateway.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.core.job.SetupException;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.store.RollupLog;
import dev.weir.gateway.store.SavedPart;
import dev.weir.gateway.store.SavedPeriod;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.gateway.store.StoreRoom;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The parts of rollups, one after another in a file. The offsets of a {@link SavedPart} are those
 * of its first and last bytes. Thread safe.
 */
public final class RollupFile implements RollupLog, AutoCloseable {
  private static final int PIECE_BYTES = 512 << 10;

  /** No file or topic reaches this offset. */
  private static final long NOWHERE = Long.MAX_VALUE - 1;

  private final FileChannel file;

  private RollupFile(FileChannel file) {
    this.file = file;
  }

  static RollupFile toRead(Path path) throws IOException {
    return new RollupFile(FileChannel.open(path));
  }

  static RollupFile toWrite(Path path) throws IOException {
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    if (file.tryLock() == null) {
      file.close();
      throw new SetupException("Another save is writing to %s.".formatted(path.getParent()));
    }
    return new RollupFile(file);
  }

  RollupFile emptied() throws IOException {
    file.truncate(0);
    return this;
  }

  /** Stands for a part that Kafka no longer had, whose period still has its summary. */
  public static SavedPart gone(SavedPart part) {
    return new SavedPart(part.edition(), part.tier(), 1, NOWHERE, NOWHERE);
  }

  public static boolean isGone(SavedPart part) {
    return part.firstOffset() == NOWHERE;
  }

  /** Adds a part that was read elsewhere. It counts as gone unless its own checksum holds. */
  public synchronized SavedPart add(SavedPart part, List<ByteBuffer> pieces) {
    CRC32C checksum = new CRC32C();
    pieces.forEach(piece -> checksum.update(piece.duplicate()));
    return WireReader.isOfSealed(checksum)
        ? appended(part.tier(), part.edition(), () -> pieces.forEach(this::append))
        : gone(part);
  }

  @Override
  public synchronized SavedPart write(
      SavedPart.Tier tier, ShardQuarterHourSums.Edition edition, Consumer<WireWriter> content) {
    return appended(
        tier,
        edition,
        () -> WireWriter.inPieces(content, PIECE_BYTES, piece -> append(ByteBuffer.wrap(piece))));
  }

  private SavedPart appended(
      SavedPart.Tier tier, ShardQuarterHourSums.Edition edition, Runnable writing) {
    try {
      long first = file.position();
      writing.run();
      return new SavedPart(edition, tier, 1, first, file.position() - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void append(ByteBuffer piece) {
    try {
      for (ByteBuffer rest = piece.duplicate(); rest.hasRemaining(); ) {
        file.write(rest);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void read(
      List<SavedPart> wanted, StoreRoom room, BiConsumer<SavedPart, List<ByteBuffer>> found) {
    for (SavedPart part : wanted.stream().filter(each -> !isGone(each)).toList()) {
      List<ByteBuffer> pieces = new ArrayList<>();
      forEachPiece(
          part.firstOffset(), part.lastOffset() + 1, its -> pieces.add(ByteBuffer.wrap(its)));
      found.accept(part, pieces);
    }
  }

  /** Writes a part to another log, a piece at a time. That seals it again. */
  public SavedPart copyTo(RollupLog log, SavedPart part) {
    long end = part.lastOffset() + 1 - Integer.BYTES;
    Consumer<WireWriter> content =
        out -> forEachPiece(part.firstOffset(), end, its -> out.copy(its, 0, its.length));
    return isGone(part) ? part : log.write(part.tier(), part.edition(), content);
  }

  private void forEachPiece(long from, long to, Consumer<byte[]> receiver) {
    try {
      for (long at = from; at < to; at += PIECE_BYTES) {
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, to - at));
        while (piece.hasRemaining()) {
          if (file.read(piece, at + piece.position()) < 0) {
            throw new EOFException("The file of rollups has been cut short");
          }
        }
        receiver.accept(piece.array());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A file keeps every tier for as long, so a part need not move. */
  @Override
  public Optional<SavedPart> copy(SavedPart part, SavedPart.Tier to) {
    return Optional.of(
        new SavedPart(part.edition(), to, part.id(), part.firstOffset(), part.lastOffset()));
  }

  /** The index is written at the end, by the {@link TotalsFolder}. */
  @Override
  public void index(SavedPeriod period) {}

  void force() throws IOException {
    file.force(true);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
