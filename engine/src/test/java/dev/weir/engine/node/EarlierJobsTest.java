package dev.weir.engine.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.TopicNames;
import java.lang.reflect.Proxy;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EarlierJobsTest {

  @Test
  @ExpectedToFail(
      value = "Known issue: PUBLISH-3, an older merger is stopped only if Kafka lists its id",
      withExceptions = AssertionError.class)
  void olderNodesAreToldToStopThoughKafkaDoesNotListTheirIds() {
    Admin silent =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (admin, method, arguments) -> {
                  throw new TimeoutException("A broker does not answer.");
                });
    var bytes = new ByteArraySerializer();
    var producer = new MockProducer<>(true, null, bytes, bytes);

    EarlierJobs.find(silent, new TopicNames("weir")).stopTheirNodes(producer);

    assertThat(producer.history()).isNotEmpty();
  }
}
