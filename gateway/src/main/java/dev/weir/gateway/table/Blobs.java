package dev.weir.gateway.table;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Arrays of bytes that belong to the rows of a {@link ColumnarTable}. A cell of the table holds
 * one's <i>handle</i>, which is a positive whole number. Immutable.
 */
public final class Blobs {

  public static final Blobs NONE = new Blobs(List.of());

  /** Every blob of a page begins before this. */
  private static final int PAGE_BYTES = 1 << 20;

  private final List<ByteBuffer> pages;

  private Blobs(List<ByteBuffer> pages) {
    this.pages = pages;
  }

  public byte[] get(double handle) {
    long place = (long) handle - 1;
    ByteBuffer page = pages.get((int) (place / PAGE_BYTES));
    int start = (int) (place % PAGE_BYTES);
    return copy(page, start + Integer.BYTES, page.getInt(start));
  }

  private static byte[] copy(ByteBuffer page, int start, int length) {
    byte[] copy = new byte[length];
    page.get(start, copy);
    return copy;
  }

  public long bytes() {
    return pages.stream().mapToLong(ByteBuffer::capacity).sum();
  }

  public void write(WireWriter out) {
    out.list(pages, (page, to) -> to.bytes(copy(page, 0, page.capacity())));
  }

  public static Blobs read(WireReader in, PageSpace space) {
    return new Blobs(in.list(from -> space.keep(from.bytes())));
  }

  /** Holds one page at a time. */
  public static final class Appender {
    private final PageSpace space;
    private final List<ByteBuffer> pages = new ArrayList<>();
    private final ByteArrayOutputStream page = new ByteArrayOutputStream();
    private byte[] last;
    private double lastHandle;

    public Appender(PageSpace space) {
      this.space = space;
    }

    /** Gives its handle. A blob that repeats the last, as a second percentile does, is shared. */
    public double add(byte[] blob) {
      if (!Arrays.equals(blob, last)) {
        if (page.size() >= PAGE_BYTES) {
          endPage();
        }
        last = blob;
        lastHandle = (double) pages.size() * PAGE_BYTES + page.size() + 1;
        page.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(blob.length).array());
        page.writeBytes(blob);
      }
      return lastHandle;
    }

    private void endPage() {
      pages.add(space.keep(page.toByteArray()));
      page.reset();
    }

    public Blobs finish() {
      if (page.size() > 0) {
        endPage();
      }
      return pages.isEmpty() ? NONE : new Blobs(List.copyOf(pages));
    }
  }
}
