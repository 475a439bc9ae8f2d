package dev.weir.gateway.store;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.totals.WindowEvents;
import java.util.List;
import java.util.Optional;

/**
 * An entry of the index of durable rollups: one query's quarter of an hour or UTC day, with a part
 * for each shard. An entry is whole in itself, and is never added to another of the same period. Of
 * two, the one with more results and recounts holds. Immutable.
 */
public final class SavedPeriod {

  static final long DAY_MS = 86_400_000;
  private static final int VERSION = 1;

  private final String query;
  private final long startMs;
  private final List<SavedPart> parts;

  /** Empty for a day, which is described by its quarters. */
  private final Optional<QuarterSummary> summary;

  private final long resumeMs;

  /** A day has the quarters that start before this, and may have been saved before it was over. */
  private final long dayEndMs;

  SavedPeriod(
      String query,
      long startMs,
      List<SavedPart> parts,
      Optional<QuarterSummary> summary,
      long resumeMs) {
    this(query, startMs, parts, summary, resumeMs, startMs + DAY_MS);
  }

  private SavedPeriod(
      String query,
      long startMs,
      List<SavedPart> parts,
      Optional<QuarterSummary> summary,
      long resumeMs,
      long dayEndMs) {
    this.dayEndMs = dayEndMs;
    this.query = query;
    this.startMs = startMs;
    this.parts = List.copyOf(parts);
    this.summary = summary;
    this.resumeMs = resumeMs;
  }

  static SavedPeriod ofDay(String query, long startMs, long endMs, List<SavedPart> parts) {
    return new SavedPeriod(query, startMs, parts, Optional.empty(), 0, endMs);
  }

  /** The same period with its parts elsewhere, and with no word of what Kafka's results hold. */
  public SavedPeriod withParts(List<SavedPart> others) {
    return new SavedPeriod(query, startMs, others, summary, 0, dayEndMs);
  }

  long dayEndMs() {
    return dayEndMs;
  }

  /**
   * An entry of no query. It says that the rollups have all that Kafka got before a time, so that a
   * gap which nothing can fill is not searched for again and again.
   */
  static SavedPeriod allBefore(long timeMs) {
    return new SavedPeriod("", timeMs, List.of(), Optional.empty(), 0);
  }

  public boolean isOfNoQuery() {
    return query.isEmpty();
  }

  String query() {
    return query;
  }

  long startMs() {
    return startMs;
  }

  public List<SavedPart> parts() {
    return parts;
  }

  /** Whether its parts are kept for as long as those of days. */
  boolean lastsAsADay() {
    return parts.stream().allMatch(part -> part.tier() == SavedPart.Tier.DAYS);
  }

  Optional<QuarterSummary> summary() {
    return summary;
  }

  /** Its writer had saved all that was committed before this time. It is 0 if that is not known. */
  long resumeMs() {
    return resumeMs;
  }

  long progress() {
    return parts.stream()
        .mapToLong(part -> (long) part.edition().results() + part.edition().recounts())
        .sum();
  }

  /**
   * The origin names the job, so that another in the same namespace does not take it for its own.
   */
  public byte[] toBytes(String origin) {
    WireWriter out = new WireWriter().number(VERSION).text(origin).text(query).number(startMs);
    out.list(parts, SavedPart::write).flag(summary.isPresent());
    summary.ifPresent(its -> its.write(out));
    out.number(resumeMs);
    if (dayEndMs < startMs + DAY_MS) {
      out.number(dayEndMs);
    }
    summary
        .map(QuarterSummary::counted)
        .filter(WindowEvents::isBySource)
        .ifPresent(its -> its.writeBySource(out));
    summary
        .map(QuarterSummary::counted)
        .filter(WindowEvents::hasOwners)
        .ifPresent(its -> its.writeOwners(out));
    return out.seal();
  }

  /** Empty unless the bytes are whole, of this version, and from this origin. */
  public static Optional<SavedPeriod> parse(byte[] bytes, String origin) {
    return WireReader.parse(
        bytes, in -> in.number() == VERSION && origin.equals(in.text()) ? read(in) : null);
  }

  private static SavedPeriod read(WireReader in) {
    String query = in.text().intern();
    long startMs = in.number();
    List<SavedPart> parts = in.list(SavedPart::read);
    Optional<QuarterSummary> summary =
        in.flag() ? Optional.of(QuarterSummary.read(in)) : Optional.empty();
    long resumeMs = in.number();
    if (summary.isEmpty() && in.hasMore()) {
      return ofDay(query, startMs, in.number(), parts);
    }
    if (in.hasMore()) {
      summary = summary.map(its -> its.with(its.counted().readBySource(in)));
    }
    if (in.hasMore()) {
      summary = summary.map(its -> its.with(its.counted().readOwners(in)));
    }
    return new SavedPeriod(query, startMs, parts, summary, resumeMs);
  }
}
