package dev.weir.tap;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Event;
import dev.weir.query.JsonDecoder;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * All that is done at a send, while the event is in this core's cache. It peeks with the reader's
 * own decoder, so it finds just what the reader would, in any bytes at all. It makes no object for
 * an event. One thread at a time may use an instance.
 */
final class Scribe {

  private static final int LONGEST_SHEET = 256;

  private final Holdings holdings;
  private final Consumer<Sheet> begun;
  private final int rowBytes;
  private final long openRows;
  private final long creditAtOnce;
  private final Hasher64 hasher;
  private final JsonDecoder decoder;
  private final Event event;
  private final int[] summedFields;

  /** Room that it has taken in advance, so that threads seldom meet at the holdings. */
  private long credit;

  /** By partition, after one for the events whose partition is not known. */
  private Sheet[] sheets = {};

  /**
   * Starts with no sheet.
   *
   * @param roomBytes for the sheets that it is filling
   * @param begun is given each new sheet
   */
  Scribe(Terms terms, Holdings holdings, long roomBytes, Consumer<Sheet> begun) {
    this.holdings = holdings;
    this.begun = begun;
    hasher = Hashing.komihash5_0(terms.seed());
    decoder = new JsonDecoder(terms);
    event = new Event(terms.fields().size());
    summedFields = terms.summed().stream().mapToInt(Integer::intValue).toArray();
    rowBytes = Sheet.rowBytes(summedFields.length);
    openRows = roomBytes / rowBytes;
    creditAtOnce = roomBytes / 8;
  }

  /** Does nothing if there is no room for the event. */
  void keep(Copy copy, int partition, int transaction, Future<RecordMetadata> answer) {
    if (copy.isTooLong() || !pay(copy.length() + rowBytes)) {
      return;
    }
    int keyLength = copy.key.length;
    int length = copy.length();
    Sheet sheet = sheet(answer.isDone() ? Partitioning.UNKNOWN : partition, transaction);
    sheet.describe(copy.keyHash(hasher), copy.checksum(), length);
    decoder.peekSizes(copy.bytes, keyLength, length - keyLength, event);
    for (int summed = 0; summed < summedFields.length; summed++) {
      sheet.size(summed, event.number(summedFields[summed]));
    }
    if (holdings.arraysAreReused()) {
      byte[] key = Arrays.copyOf(copy.bytes, keyLength);
      sheet.await(key, Arrays.copyOfRange(copy.bytes, keyLength, length), answer);
    } else {
      sheet.await(copy.key, copy.value, answer);
    }
  }

  private boolean pay(long bytes) {
    if (credit < bytes) {
      if (!holdings.hold(bytes + creditAtOnce)) {
        return false;
      }
      credit += bytes + creditAtOnce;
    }
    credit -= bytes;
    return true;
  }

  private Sheet sheet(int partition, int transaction) {
    int place = partition + 1;
    if (place >= sheets.length) {
      sheets = Arrays.copyOf(sheets, place + 1);
    }
    Sheet last = sheets[place];
    if (last != null && !last.isFull() && last.transaction == transaction) {
      return last;
    }
    if (last != null) {
      last.close();
    }
    int length = (int) Math.min(LONGEST_SHEET, 1 + openRows / sheets.length);
    sheets[place] = new Sheet(holdings, length, summedFields.length, transaction, place > 0);
    begun.accept(sheets[place]);
    return sheets[place];
  }
}
