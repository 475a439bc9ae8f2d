package dev.weir.tools.generate;

import dev.weir.core.job.SetupException;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.ExampleJob;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe traffic, for any command that plays it. */
public final class TrafficOptions {

  /** An endless run has its burst where a run of this length would. */
  private static final long ENDLESS_AS_MS = 60_000;

  /** Where keys send events, as a shorthand for scenarios. */
  enum Keying {
    HASHED(Scenario.REFERENCE),
    SPREAD(Scenario.SPREAD_KEYS),
    NONE(Scenario.NO_KEYS);

    private final Scenario scenario;

    Keying(Scenario scenario) {
      this.scenario = scenario;
    }
  }

  @Option(
      names = "--scale",
      paramLabel = "N",
      description =
          "The share of the reference load: 1 is 8M events/s, 820 campaigns and 400 partitions."
              + " Default: ${DEFAULT-VALUE}.")
  private double scale = 0.005;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "How long to send for; 0 is until stopped. Default: 60.")
  private double duration = 60;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The same seed gives the same events. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      description = "Any of: ${COMPLETION-CANDIDATES}. Default: reference, which has one burst.")
  private List<Scenario> scenarios = List.of();

  @Option(
      names = "--keys",
      paramLabel = "hashed|spread|none",
      description = "Keys hashed to partitions (the default), spread over them, or left out.")
  private Keying keying = Keying.HASHED;

  @Mixin private LoadOverrideOptions load = new LoadOverrideOptions();

  @Option(
      names = "--burst-start",
      paramLabel = "SECONDS",
      description = "Default: a third of the way through, in whole windows.")
  private Double burstStart;

  @Option(
      names = "--burst-length",
      paramLabel = "SECONDS",
      description = "Default: a third of the duration, and at most 60.")
  private Double burstLength;

  @Option(
      names = "--burst-every",
      paramLabel = "SECONDS",
      description = "Repeat the burst with this period.")
  private Double burstEvery;

  @Option(names = "--burst-factor", paramLabel = "TIMES", description = "Default: 5.")
  private Double burstFactor;

  @Option(
      names = "--rehearsal",
      paramLabel = "SECONDS",
      description =
          "A fivefold burst this long, half-way to the first real one, for the compilers.")
  private double rehearsal;

  /** How long the traffic lasts; {@link Long#MAX_VALUE} if it is endless. */
  public long durationMs() {
    return duration == 0 ? Long.MAX_VALUE : millis(positive("--duration", duration));
  }

  public BaseLoad load() {
    return load.at(scale);
  }

  /** The traffic for a load, which may differ from {@link #load()} if the topic already exists. */
  public Traffic traffic(BaseLoad load, ExampleJob example) {
    Set<Scenario> all = EnumSet.of(example.isPacing() ? keying.scenario : Scenario.NO_KEYS);
    all.addAll(scenarios);
    return new Traffic(load, bursts(all), all, seed);
  }

  private BurstSchedule bursts(Set<Scenario> all) {
    BurstSchedule usual = BurstSchedule.of(all, duration == 0 ? ENDLESS_AS_MS : durationMs());
    try {
      long startMs = burstStart == null ? usual.startMs() : millis(burstStart);
      long rehearsalMs = Math.min(millis(rehearsal), startMs / 2);
      return new BurstSchedule(
          startMs,
          burstLength == null ? usual.lengthMs() : millis(burstLength),
          burstEvery == null ? usual.everyMs() : millis(burstEvery),
          burstFactor == null ? usual.factor() : burstFactor,
          usual.rampShare(),
          rehearsalMs == 0
              ? Optional.empty()
              : Optional.of(BurstSchedule.step(startMs / 2, rehearsalMs, 5)));
    } catch (IllegalArgumentException e) {
      throw new SetupException(
          "No --burst option may be negative, and --burst-every must be at least --burst-length.",
          e);
    }
  }

  static long millis(double seconds) {
    return Math.round(seconds * 1000);
  }

  static <N extends Number> N positive(String option, N value) {
    if (!(value.doubleValue() > 0)) {
      throw new SetupException(option + " must be above 0, but is " + value + ".");
    }
    return value;
  }
}
