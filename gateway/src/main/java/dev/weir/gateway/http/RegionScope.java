package dev.weir.gateway.http;

import dev.weir.core.job.Field;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.kafka.JsonRecords;
import java.util.List;
import java.util.UUID;

/**
 * Whose groups a region's part was made from. Each region reads the caller's token by itself, and a
 * total cannot be filtered once it is added up, so the gateway that is asked compares these.
 *
 * @param groups a digest of the filter, by the names of its fields
 * @param readsEveryGroup whether the part may have figures that are about all groups together
 */
record RegionScope(String groups, boolean readsEveryGroup) {

  static RegionScope of(List<Field> fields, GroupFilter filter, AccessRights access) {
    byte[] named = JsonRecords.write(AuthorizedGroupFilter.byName(fields, filter));
    return new RegionScope(UUID.nameUUIDFromBytes(named).toString(), access.readsEveryGroup());
  }

  /** Whether a peer's part is of the same groups, and tells no more of others than this may. */
  boolean admits(RegionScope peers) {
    return groups.equals(peers.groups) && (readsEveryGroup || !peers.readsEveryGroup);
  }

  void write(WireWriter out) {
    out.text(groups).flag(readsEveryGroup);
  }

  static RegionScope read(WireReader in) {
    return new RegionScope(in.text(), in.flag());
  }
}
