package dev.weir.lab.firehose;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The sums of those groups that have had events, in the order in which they were met. */
final class TrueSums {
  private final GroupDictionary met = new GroupDictionary();
  private final byte[] key = new byte[Integer.BYTES];
  private long[] sums = {};

  /** The group is numbered as {@link SumsArrayLayout} says. */
  void add(int group, long spend, long impressions, long clicks) {
    ByteBuffer.wrap(key).putInt(group);
    int at = SumsArrayLayout.at(met.add(key), 0);
    if (at == sums.length) {
      sums = Arrays.copyOf(sums, 2 * at + SumsArrayLayout.PER_GROUP);
    }
    sums[at + SumsArrayLayout.SPEND] += spend;
    sums[at + SumsArrayLayout.IMPRESSIONS] += impressions;
    sums[at + SumsArrayLayout.CLICKS] += clicks;
  }

  TrueSums addAll(TrueSums other) {
    for (int nth = 0; nth < other.size(); nth++) {
      long[] its = other.sums(nth);
      add(other.group(nth), its[0], its[1], its[2]);
    }
    return this;
  }

  int size() {
    return met.size();
  }

  int group(int nth) {
    return ByteBuffer.wrap(met.names().buffer()).getInt(met.names().start(nth));
  }

  long[] sums(int nth) {
    return Arrays.copyOfRange(sums, SumsArrayLayout.at(nth, 0), SumsArrayLayout.at(nth + 1, 0));
  }

  void write(int from, int to, WireWriter out) {
    out.number(to - from);
    for (int nth = from; nth < to; nth++) {
      out.number(group(nth));
      for (long sum : sums(nth)) {
        out.number(sum);
      }
    }
  }

  static TrueSums read(WireReader in) {
    TrueSums read = new TrueSums();
    for (int left = in.count(); left > 0; left--) {
      read.add(in.integer(), in.number(), in.number(), in.number());
    }
    return read;
  }
}
