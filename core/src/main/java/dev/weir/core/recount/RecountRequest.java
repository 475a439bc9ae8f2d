package dev.weir.core.recount;

import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * From the coordinator to all readers: the partitions of a window that are still to be read.
 *
 * @param id is new whenever earlier reports of the window no longer count
 * @param isOpen whether its result missed input. Such requests come before all others.
 */
public record RecountRequest(
    long id, long windowMs, Map<Integer, PartitionWindowOffsets> wanted, boolean isOpen) {

  private static final int VERSION = 1;

  /** For a window that is not open. */
  public RecountRequest(long id, long windowMs, Map<Integer, PartitionWindowOffsets> wanted) {
    this(id, windowMs, wanted, false);
  }

  public RecountRequest asOpen() {
    return new RecountRequest(id, windowMs, wanted, true);
  }

  /** Writes all that is wanted now, the most urgent first. */
  public static byte[] toBytes(List<RecountRequest> requests) {
    WireWriter out = new WireWriter().number(VERSION).number(requests.size());
    for (RecountRequest request : requests) {
      out.word(request.id).number(request.windowMs).number(request.wanted.size());
      request.wanted.forEach((partition, extent) -> extent.write(out.number(partition)));
    }
    // Older builds stop reading before this.
    long open = requests.stream().takeWhile(RecountRequest::isOpen).count();
    return (open == 0 ? out : out.number(open)).seal();
  }

  public static Optional<List<RecountRequest>> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static List<RecountRequest> read(WireReader in) {
    List<RecountRequest> requests = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      RecountRequest request = new RecountRequest(in.word(), in.number(), new TreeMap<>());
      for (int partitions = in.count(); partitions > 0; partitions--) {
        request.wanted.put(in.integer(), PartitionWindowOffsets.read(in));
      }
      requests.add(request);
    }
    for (int open = in.remaining() > Integer.BYTES ? in.integer() : 0; open > 0; open--) {
      requests.set(open - 1, requests.get(open - 1).asOpen());
    }
    return requests;
  }
}
