package dev.weir.tools.generate;

import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Consecutive offsets that the log acknowledged, and a checksum of what was sent to them. In a file
 * each is a line of six numbers, and of its source unless that is the first.
 *
 * @param end one past the last offset
 * @param checksum the {@link #fold} of each record's {@link #digest} in turn, from 0
 * @param stampMs the broker's stamp on all of them, or {@link #NO_STAMP}
 * @param heardMs when the producer had the acknowledgement, by its own clock
 */
public record AckedRange(
    int partition, long start, long end, long checksum, long stampMs, long heardMs, int source) {

  /** Of a job's first source. */
  public AckedRange(
      int partition, long start, long end, long checksum, long stampMs, long heardMs) {
    this(partition, start, end, checksum, stampMs, heardMs, 0);
  }

  AckedRange ofSource(int number) {
    return new AckedRange(partition, start, end, checksum, stampMs, heardMs, number);
  }

  /** What Kafka reports if the topic keeps its producers' stamps. */
  public static final long NO_STAMP = -1;

  /** A checksum of one record, whose key and value may each be null. */
  public static int digest(byte[] key, byte[] value) {
    CRC32C crc = new CRC32C();
    if (key != null) {
      crc.update(key);
    }
    crc.update(0);
    if (value != null) {
      crc.update(value);
    }
    return (int) crc.getValue();
  }

  public static long fold(long checksum, int digest) {
    return (checksum + digest) * 0x9E3779B97F4A7C15L;
  }

  /** Reads a file, less any last line that a killed generator left unfinished. */
  public static List<AckedRange> read(Path file) {
    try {
      String text = Files.readString(file);
      return text.substring(0, text.lastIndexOf('\n') + 1).lines().map(AckedRange::parse).toList();
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
      throw new SetupException("Cannot read " + file + ". Give a file from generate --acks.", e);
    }
  }

  public long events() {
    return end - start;
  }

  String line() {
    return partition
        + " "
        + start
        + " "
        + end
        + " "
        + checksum
        + " "
        + stampMs
        + " "
        + heardMs
        + (source == 0 ? "" : " " + source)
        + "\n";
  }

  private static AckedRange parse(String line) {
    String[] numbers = line.split(" ", -1);
    return new AckedRange(
        Integer.parseInt(numbers[0]),
        Long.parseLong(numbers[1]),
        Long.parseLong(numbers[2]),
        Long.parseLong(numbers[3]),
        Long.parseLong(numbers[4]),
        Long.parseLong(numbers[5]),
        numbers.length > 6 ? Integer.parseInt(numbers[6]) : 0);
  }
}
