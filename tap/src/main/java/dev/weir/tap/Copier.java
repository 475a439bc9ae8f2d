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
final class Copier {

  private static final int LONGEST_SHEET = 256;

  private final Pages pages;
  private final Consumer<Sheet> begun;
  private final long openRows;
  private final Hasher64 hasher;
  private final JsonDecoder decoder;
  private final Event event;
  private final int[] summedFields;
  private Page page;

  /** By partition, after one for the events whose partition is not known. */
  private Sheet[] sheets = {};

  /**
   * Starts with no page.
   *
   * @param roomBytes for the sheets that it is filling
   * @param begun is given each new sheet
   */
  Copier(Terms terms, Pages pages, long roomBytes, Consumer<Sheet> begun) {
    this.pages = pages;
    this.begun = begun;
    hasher = Hashing.komihash5_0(terms.seed());
    decoder = new JsonDecoder(terms);
    event = new Event(terms.fields().size());
    summedFields = terms.summed().stream().mapToInt(Integer::intValue).toArray();
    openRows = roomBytes / Sheet.rowBytes(summedFields.length);
  }

  /** Does nothing if there is no room for the event. */
  void keep(Copy copy, int partition, int transaction, Future<RecordMetadata> answer) {
    if ((page == null || !page.hasRoom(copy.length())) && !turnPage(copy.length())) {
      return;
    }
    Sheet sheet = sheet(answer.isDone() ? Partitioning.UNKNOWN : partition, transaction);
    sheet.describe(
        page, page.add(copy), copy, hasher.hashBytesToLong(copy.bytes, 0, copy.keyLength));
    decoder.peekSizes(copy.bytes, copy.keyLength, copy.valueLength, event);
    for (int summed = 0; summed < summedFields.length; summed++) {
      sheet.size(summed, event.number(summedFields[summed]));
    }
    sheet.await(answer);
  }

  private boolean turnPage(long eventBytes) {
    if (eventBytes > pages.pageBytes()) {
      return false;
    }
    if (page != null) {
      page.close();
    }
    page = pages.open();
    return page != null;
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
    sheets[place] = new Sheet(pages, length, summedFields.length, transaction, place > 0);
    begun.accept(sheets[place]);
    return sheets[place];
  }
}
