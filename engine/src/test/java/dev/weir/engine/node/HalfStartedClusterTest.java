package dev.weir.engine.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.TopicNames;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** A node that starts before most brokers do must not settle for less, for life. */
class HalfStartedClusterTest {

  private final StartupRetrier retrier = new StartupRetrier(waiting -> {});

  @Test
  void aNewJobIsReplicatedLikeItsInputThoughOneBrokerIsUp() {
    var placement =
        new TopicReplicaPlacement(null, new TopicNames("job"), List.of(), List.of(1), 3);

    assertThat(placement.replicas()).isEqualTo(3);
    assertThat(placement.leastInSync()).isEqualTo(2);
  }

  @Test
  void aNodeWaitsToHearHowShortASessionMayBe() {
    AtomicInteger tries = new AtomicInteger();
    Supplier<Config> slowBroker =
        () -> {
          if (tries.incrementAndGet() < 3) {
            throw new TimeoutException("still starting");
          }
          return new Config(List.of(new ConfigEntry("group.min.session.timeout.ms", "2000")));
        };

    assertThat(JobBootstrap.sessionTimeoutMs(retrier, slowBroker)).isEqualTo(2000);
  }

  @Test
  void aNodeThatMayNotAskTakesTheStockSession() {
    Supplier<Config> secretive =
        () -> {
          throw new ClusterAuthorizationException("refused");
        };

    assertThat(JobBootstrap.sessionTimeoutMs(retrier, secretive)).isEqualTo(6000);
  }
}
