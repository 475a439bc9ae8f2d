package dev.weir.gateway.http;

import java.util.HashMap;
import java.util.Map;

/**
 * The memory of the questions that wait for other regions. A caller's only question may take all
 * that is free. With several, the caller must leave as much free as it holds, so that it cannot
 * keep others out. Thread safe.
 */
final class WaitingRoom {

  private final Map<Object, Long> bytesByCaller = new HashMap<>();
  private long freeBytes;

  WaitingRoom(long bytes) {
    freeBytes = bytes;
  }

  /**
   * Takes more for a question, or throws an {@link ApiError}.
   *
   * @param heldBytes what that question has already
   */
  synchronized void take(Object caller, long heldBytes, long moreBytes) {
    long callersBytes = bytesByCaller.getOrDefault(caller, 0L);
    long toLeaveBytes = callersBytes > heldBytes ? callersBytes + moreBytes : 0;
    if (freeBytes - moreBytes < toLeaveBytes) {
      throw ApiError.tooMany(
          "Too many groups are waiting for other regions. Try again, or filter by a group field.");
    }
    freeBytes -= moreBytes;
    bytesByCaller.put(caller, callersBytes + moreBytes);
  }

  synchronized void giveBack(Object caller, long bytes) {
    freeBytes += bytes;
    bytesByCaller.computeIfPresent(caller, (any, held) -> held == bytes ? null : held - bytes);
  }
}
