package dev.weir.lab.sim.rival;

import dev.weir.core.job.Stratum;
import dev.weir.core.merge.StratumSums;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.PpsReservoir;
import dev.weir.core.sample.SampleAllocation;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Holds each stratum's threshold level for a whole window, at the last window's total size over the
 * capacity. When that forecast is right it takes far fewer decodes than a threshold that climbs.
 */
public final class FlatThreshold implements SampleAllocation {

  private final Map<Stratum, StratumSums> forecast;
  private final double capacity;
  private final SampleAllocation withoutForecast;

  public FlatThreshold(WindowSums last, double capacity, SampleAllocation withoutForecast) {
    forecast = last.strata().stream().collect(Collectors.toMap(StratumSums::stratum, sums -> sums));
    this.capacity = capacity;
    this.withoutForecast = withoutForecast;
  }

  @Override
  public void size(PpsReservoir reservoir, Stratum stratum, int shard, int channel, boolean keyed) {
    StratumSums last = forecast.get(stratum);
    if (last == null) {
      withoutForecast.size(reservoir, stratum, shard, channel, keyed);
      return;
    }
    double wanted =
        channel == TextbookAllocation.SPEND ? capacity : capacity * TextbookAllocation.COUNT_SHARE;
    // A reservoir that expects events of no size never fills: it keeps with size times capacity.
    reservoir.resize((float) (wanted / (1 + last.estimator(channel).size())), 0);
  }
}
