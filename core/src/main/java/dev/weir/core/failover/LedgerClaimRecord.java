package dev.weir.core.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.format.FormatFeature;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Optional;

/** The record in a ledger that says who has taken the right to write it. */
public record LedgerClaimRecord(String node) {

  private static final int VERSION = 1;

  /**
   * The form that every node of a job with this format can read. In format 1 it is the node's bare
   * name.
   */
  public byte[] toBytes(int jobFormat) {
    return !FormatFeature.SEALED_CLAIMS.isIn(jobFormat)
        ? node.getBytes(UTF_8)
        : new WireWriter().number(VERSION).bytes(node.getBytes(UTF_8)).seal();
  }

  /** Empty if it is corrupt, or not of this format. */
  public static Optional<LedgerClaimRecord> parse(byte[] bytes, int jobFormat) {
    if (!FormatFeature.SEALED_CLAIMS.isIn(jobFormat)) {
      return Optional.ofNullable(bytes).map(name -> new LedgerClaimRecord(new String(name, UTF_8)));
    }
    return WireReader.parse(
        bytes,
        in -> in.number() == VERSION ? new LedgerClaimRecord(new String(in.bytes(), UTF_8)) : null);
  }
}
