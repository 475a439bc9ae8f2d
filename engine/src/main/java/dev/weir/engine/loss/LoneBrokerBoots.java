package dev.weir.engine.loss;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.loss.BrokerMarks;
import dev.weir.core.loss.BrokerMarks.Mark;
import dev.weir.core.loss.InputEnds;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.probe.FetchSessions;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Numbers the starts of a Kafka whose only controller is also the input's only broker. Kafka 3.9
 * then comes back from a crash in the leader epochs that it had, but its controller must elect
 * itself again. Whoever may not ask about that goes by the loss of a {@link Mark}, whose time is
 * then the number. One thread owns an instance.
 */
final class LoneBrokerBoots {

  private static final int ANSWER_MS = 4000;

  /**
   * Above any controller's epoch. Once the saved number has reached it, everybody goes by marks.
   */
  private static final long FIRST_BY_MARKS = 1L << 32;

  private final Admin admin;
  private final BrokerClient client;
  private int connection;
  private long boot;
  private boolean goesByMarks;

  LoneBrokerBoots(Admin admin, BrokerClient client) {
    this.admin = admin;
    this.client = client;
  }

  /** Empty if it has not answered. */
  OptionalLong of(Set<Node> replicas, InputEnds known, BrokerMarks marks) {
    if (replicas.size() != 1) {
      return OptionalLong.of(0);
    }
    Node broker = replicas.iterator().next();
    long saved =
        known.byPartition().values().stream().mapToLong(InputEnds.End::boot).max().orElse(0);
    if (connection != client.connectionsMadeTo(broker)) {
      try {
        OptionalLong epoch =
            saved < FIRST_BY_MARKS ? controllerEpoch(broker) : OptionalLong.empty();
        goesByMarks = epoch.isEmpty();
        boot = epoch.orElseGet(() -> lostMarkMs(broker, marks.byBroker().get(broker.id())));
      } catch (TimeoutException unanswered) {
        return OptionalLong.empty();
      }
      connection = client.connectionsMadeTo(broker);
    }
    return OptionalLong.of(
        goesByMarks || saved >= FIRST_BY_MARKS
            ? Math.max(boot, saved > 0 ? saved : FIRST_BY_MARKS)
            : boot);
  }

  /** 0 for any other Kafka, and empty if it will not say. */
  private OptionalLong controllerEpoch(Node broker) {
    try {
      var options = new DescribeMetadataQuorumOptions().timeoutMs(ANSWER_MS);
      QuorumInfo quorum = await(admin.describeMetadataQuorum(options).quorumInfo());
      boolean isLone = quorum.voters().size() == 1 && quorum.leaderId() == broker.id();
      return OptionalLong.of(isLone ? quorum.leaderEpoch() : 0);
    } catch (TimeoutException unanswered) {
      throw unanswered;
    } catch (AuthorizationException hidden) {
      return OptionalLong.empty();
    } catch (ApiException unsupported) {
      return OptionalLong.of(0);
    }
  }

  /** When a mark was made, if the broker no longer has it, and otherwise 0. */
  private long lostMarkMs(Node broker, Mark mark) {
    if (mark == null) {
      return 0;
    }
    var isHeld = new CompletableFuture<Optional<Boolean>>();
    new FetchSessions(client).find(broker, mark.session(), isHeld::complete);
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ANSWER_MS);
    while (!isHeld.isDone() && System.nanoTime() - endNs < 0) {
      client.poll(20);
    }
    return isHeld.getNow(Optional.empty()).orElseThrow(TimeoutException::new) ? 0 : mark.madeMs();
  }
}
