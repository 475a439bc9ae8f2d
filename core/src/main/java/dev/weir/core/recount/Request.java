package dev.weir.core.recount;

import dev.weir.core.merge.Extent;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * From the coordinator to all readers: the partitions of a window that are still to be read.
 *
 * @param id is new whenever earlier reports of the window no longer count
 */
public record Request(long id, long windowMs, Map<Integer, Extent> wanted) {

  private static final int VERSION = 1;

  /** Writes all that is wanted now, the most urgent first. */
  public static byte[] toBytes(List<Request> requests) {
    Out out = new Out().number(VERSION).number(requests.size());
    for (Request request : requests) {
      out.word(request.id).number(request.windowMs).number(request.wanted.size());
      request.wanted.forEach((partition, extent) -> extent.write(out.number(partition)));
    }
    return out.seal();
  }

  public static Optional<List<Request>> parse(byte[] bytes) {
    return In.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static List<Request> read(In in) {
    List<Request> requests = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      Request request = new Request(in.word(), in.number(), new TreeMap<>());
      for (int partitions = in.count(); partitions > 0; partitions--) {
        request.wanted.put(in.integer(), Extent.read(in));
      }
      requests.add(request);
    }
    return requests;
  }
}
