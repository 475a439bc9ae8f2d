package dev.weir.lab.firehose;

import java.util.Collection;
import java.util.List;

/** Says when half, nine tenths and all of some things had happened. */
final class Spread {
  private Spread() {}

  static String of(Collection<Long> times) {
    List<Long> all = times.stream().sorted().toList();
    int last = all.size() - 1;
    return last < 0
        ? "-"
        : all.get(last / 2) + "/" + all.get((9 * all.size() - 1) / 10) + "/" + all.get(last);
  }
}
