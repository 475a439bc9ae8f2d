package dev.weir.gateway.http;

import dev.weir.gateway.store.Cluster;
import dev.weir.gateway.store.Store;
import java.util.function.BooleanSupplier;

/**
 * What the API answers from.
 *
 * @param current whether the store has lately been seen to hold the end of the log
 */
public record Source(Store store, Cluster cluster, BooleanSupplier current) {

  static Problem behind() {
    return Problem.catchingUp(
        "This gateway is behind the results topic or cannot reach Kafka. Try again soon, or ask"
            + " another gateway.");
  }
}
