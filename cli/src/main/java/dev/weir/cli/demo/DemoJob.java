package dev.weir.cli.demo;

import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The demo's job: the pacing example with breakdowns, and a daily budget for each campaign. */
final class DemoJob {

  private static final String EXAMPLE = "examples/pacing-breakdown.yaml";

  private static final String BUDGETS =
      """

      budgets:
        daily: {query: pacing, measure: spend, table: campaigns, by: campaign_id, limit: daily, period: day, notify_at: [90%, 100%]}

      tables:
        campaigns:
          columns: {campaign_id: {type: text}, daily: {type: integer}}
          rows:
      """;

  /** About what an event of the generator costs. */
  private static final int MICROS_PER_EVENT = 2400;

  private static final long MICROS_PER_DOLLAR = 1_000_000;

  /**
   * How long a budget lasts an average campaign. Budgets fall geometrically from the longest to the
   * shortest, so that some run out while the demo is watched, and others underspend.
   */
  private static final double LONGEST_SECONDS = 4 * 86_400;

  private static final double SHORTEST_SECONDS = 60;

  private DemoJob() {}

  static String text(DemoSize size) throws IOException {
    String rows =
        IntStream.range(0, size.campaigns())
            .mapToObj(campaign -> row(campaign, size))
            .collect(Collectors.joining());
    return Files.readString(InstallDirectory.path().resolve(EXAMPLE)) + BUDGETS + rows;
  }

  private static String row(int campaign, DemoSize size) {
    double place = campaign / (size.campaigns() - 1.0);
    long seconds =
        Math.round(LONGEST_SECONDS * Math.pow(SHORTEST_SECONDS / LONGEST_SECONDS, place));
    long micros = seconds * size.eventsPerSecond() * MICROS_PER_EVENT / size.campaigns();
    long wholeDollars = (micros / MICROS_PER_DOLLAR + 1) * MICROS_PER_DOLLAR;
    return String.format(Locale.ROOT, "      - [c%04d, %d]\n", campaign, wholeDollars);
  }
}
