package dev.weir.engine.bill;

import dev.weir.core.compose.ComposedWindowBill.LaterVersion;
import dev.weir.core.compose.ComposedWindowBill.Reading;
import dev.weir.core.job.Job;
import dev.weir.core.job.MovedFields;
import dev.weir.core.recount.Shortfall;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.query.decode.ReadingChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The forms in which a bill's late events may be written, besides its own. A record that two
 * searches both read is counted twice, which can only refuse a bill.
 */
final class LaterForms {

  /** The bill's own comes first. */
  private final List<Reading> searched = new ArrayList<>();

  /** Those of them that are by the same query, and so miss none of the bill's events. */
  private final List<Reading> vouching = new ArrayList<>();

  private final List<LaterVersion> versions;

  LaterForms(Reading own, List<LaterVersion> versions) {
    this.versions = versions;
    searched.add(own);
    vouching.add(own);
    for (LaterVersion version : versions) {
      if (!isCovered(version, vouching)
          && MovedFields.isSameQuery(own.job(), own.query().name(), version.job())) {
        version.reading().ifPresent(vouching::add);
        version.reading().ifPresent(searched::add);
      } else if (!isCovered(version, searched)) {
        version.reading().ifPresent(searched::add);
      }
    }
  }

  private static boolean isCovered(LaterVersion version, List<Reading> readings) {
    return readings.stream().anyMatch(known -> !findsMore(version.job(), known));
  }

  private static boolean findsMore(Job later, Reading known) {
    return ReadingChange.changesForm(known.job(), known.query(), later)
        || MovedFields.any(known.job(), known.query(), later)
        || ReadingChange.takesMoreItems(known.job(), known.query(), later);
  }

  /** One for each form, and for each limit on items that is higher than those before. */
  List<Reading> toSearch() {
    return searched.subList(1, searched.size());
  }

  /** For a form or a higher limit on items that only versions without the same query have. */
  Optional<Shortfall> unsearchable(UnverifiedWindows accepted) {
    return versions.stream()
        .filter(version -> !isCovered(version, vouching))
        .findFirst()
        .map(LaterVersion::firstMs)
        .filter(firstMs -> !accepted.acceptsLateInput(firstMs, firstMs + 1))
        .map(
            firstMs ->
                Shortfall.ofUnseenInput(
                    Shortfall.UNKNOWN,
                    ("from %s the job reads its input in another form or with a higher max_items,"
                            + " and has changed or removed this query")
                        .formatted(Instant.ofEpochMilli(firstMs))));
  }
}
