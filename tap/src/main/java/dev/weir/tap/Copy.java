package dev.weir.tap;

/**
 * An event between its send and its acknowledgement, as a {@link Copier} left it. Its bytes are in
 * a page, because an application may reuse its arrays as soon as {@code send} returns. All that an
 * outline needs is here, so the page is read again only for the few events that are given whole.
 */
public class Copy {

  /** Null if no copy was made. */
  Pages.Page page;

  int start;
  int keyLength;
  int valueLength;
  long keyHash;

  // Its size in each summed field. Most jobs have one, and an array would be a second object.
  long firstSize;
  long[] laterSizes;

  /** The key, and then the value. Null if they were kept too long. */
  final byte[] bytes() {
    return page.read(start, length());
  }

  final int length() {
    return keyLength + valueLength;
  }

  /** Fills in every channel but the count's. */
  final void sizesTo(double[] byChannel) {
    for (int channel = 1; channel < byChannel.length; channel++) {
      byChannel[channel] = (double) (channel == 1 ? firstSize : laterSizes[channel - 2]);
    }
  }
}
