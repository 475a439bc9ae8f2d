package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.GroupKey;
import dev.weir.core.job.Stratum;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A cache of the group that each stratum belongs to in each query, and of the sources that it adds
 * to. Both follow from the stratum's name alone, and most strata recur, so they are kept from
 * window to window instead of being worked out just before a deadline. It also keeps where each
 * stratum has lived, which reaches a result only through its decision.
 */
final class StratumToGroupCache {

  /**
   * One stratum's group and sources in every query. Queries are numbered as in {@link
   * CompiledJob#outputs}.
   */
  static final class Member {
    private final Stratum stratum;
    private final int nameBytes;
    private final GroupKey[] keys;
    private final boolean[][] addsTo;
    private int soleHome = KeyPartitioningDetector.NONE;

    private Member(Stratum stratum, GroupKey[] keys, boolean[][] addsTo) {
      this.stratum = stratum;
      nameBytes = Stratum.bytesInJson(stratum.name(), stratum.name().length);
      this.keys = keys;
      this.addsTo = addsTo;
    }

    Stratum stratum() {
      return stratum;
    }

    /** The partition of all its events, in the last window that showed it in only one. */
    int soleHome() {
      return soleHome;
    }

    void livesOnlyIn(int partition) {
      soleHome = partition;
    }

    /** How long its name is in a result. */
    int nameBytes() {
      return nameBytes;
    }

    /** With null for the fields outside the stratum. */
    GroupKey key(int query) {
      return keys[query];
    }

    /** By query and source. Most members share one array, so that it stays in the CPU's cache. */
    boolean[][] addsTo() {
      return addsTo;
    }
  }

  /**
   * A stratum counts once more against the limit on strata for each so many bytes of names in its
   * rows.
   */
  private static final int NAME_BYTES_PER_ROOM = 1024;

  private static final int FEW_MEMBERS = 2048;

  private final CompiledJob compiled;
  private int room;
  private final Event fields;
  private final Map<Stratum, Member> members = new HashMap<>();
  private final Map<GroupKey, GroupKey> keys = new HashMap<>();
  private final Map<String, boolean[][]> patterns = new HashMap<>();
  private long roomUsed;

  /** It starts afresh whenever it has met more strata than a window has {@code room} for. */
  StratumToGroupCache(CompiledJob compiled, int room) {
    this.compiled = compiled;
    this.room = room;
    fields = new Event(compiled.job().fields().size());
  }

  void resize(int newRoom) {
    room = newRoom;
  }

  /** Forgets all but a window's strata, if many others have come and gone. */
  void forgetAllBut(List<StratumSums> strata) {
    if (members.size() > FEW_MEMBERS + 2 * strata.size()) {
      members.clear();
      keys.clear();
      strata.forEach(sums -> members.put(sums.stratum(), sums.member()));
      roomUsed = members.values().stream().mapToLong(this::roomFor).sum();
    }
  }

  Member memberFor(Stratum stratum) {
    Member known = members.get(stratum);
    return known != null ? known : enrol(stratum);
  }

  private Member enrol(Stratum stratum) {
    if (roomUsed >= room) {
      roomUsed = 0;
      members.clear();
      keys.clear();
      patterns.clear();
    }
    stratum.copyTo(compiled.job(), fields);
    GroupKey[] ofQueries = new GroupKey[compiled.outputs().size()];
    boolean[][] addsTo = new boolean[ofQueries.length][];
    for (int query = 0; query < ofQueries.length; query++) {
      CompiledJob.Output output = compiled.outputs().get(query);
      ofQueries[query] = keyOf(output.query().groupBy());
      addsTo[query] = passes(output.sources());
    }
    boolean[][] shared = patterns.computeIfAbsent(Arrays.deepToString(addsTo), first -> addsTo);
    Member member = new Member(stratum, ofQueries, shared);
    members.put(stratum, member);
    roomUsed += roomFor(member);
    return member;
  }

  /** How many strata this one counts as against the limit, which is 1 unless its name is long. */
  int roomFor(Member member) {
    return 1 + compiled.outputs().size() * member.nameBytes / NAME_BYTES_PER_ROOM;
  }

  private GroupKey keyOf(List<Integer> groupBy) {
    String[] values = new String[groupBy.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = fields.text(groupBy.get(i));
    }
    return keys.computeIfAbsent(new GroupKey(values), first -> first);
  }

  private boolean[] passes(List<CompiledJob.Source> sources) {
    boolean[] passes = new boolean[sources.size()];
    for (int source = 0; source < passes.length; source++) {
      passes[source] = sources.get(source).strata().test(fields);
    }
    return passes;
  }

  /** The member for the strata that a window had no room for. It is in no group. */
  static Member overflow() {
    return new Member(Stratum.OVERFLOW, new GroupKey[0], new boolean[0][]);
  }
}
