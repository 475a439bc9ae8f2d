package dev.weir.tools.generate;

import static dev.weir.tools.generate.TrafficOptions.positive;

import dev.weir.tools.traffic.BaseLoad;
import picocli.CommandLine.Option;

/** The options that depart from a scale of the reference load. */
public final class LoadOverrideOptions {

  @Option(
      names = "--rate",
      paramLabel = "EVENTS",
      description = "Events a second outside bursts, instead of the scale's.")
  private Double rate;

  @Option(names = "--campaigns", paramLabel = "N", description = "Instead of the scale's.")
  private Integer campaigns;

  @Option(names = "--partitions", paramLabel = "N", description = "Instead of the scale's.")
  private Integer partitions;

  public BaseLoad at(double scale) {
    BaseLoad load = BaseLoad.reference(positive("--scale", scale));
    if (rate != null) {
      load = load.withRate(positive("--rate", rate));
    }
    if (campaigns != null) {
      load = load.withCampaigns(positive("--campaigns", campaigns));
    }
    return partitions == null ? load : load.withPartitions(positive("--partitions", partitions));
  }
}
