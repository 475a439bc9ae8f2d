package dev.weir.engine.group;

import dev.weir.engine.kafka.Json;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.TopicPartition;

/** Carries {@link Placement} through Kafka's group protocol. Kafka makes it, by reflection. */
public final class Assignor implements ConsumerPartitionAssignor, Configurable {

  static final String MEMBERSHIP_CONFIG = "weir.membership";

  private Membership membership;

  public Assignor() {}

  @Override
  public void configure(Map<String, ?> configs) {
    membership = (Membership) configs.get(MEMBERSHIP_CONFIG);
  }

  @Override
  public String name() {
    return "weir";
  }

  @Override
  public ByteBuffer subscriptionUserData(Set<String> topics) {
    return ByteBuffer.wrap(Json.write(membership.self()));
  }

  @Override
  public GroupAssignment assign(Cluster cluster, GroupSubscription group) {
    Map<String, Placement.Member> members = new HashMap<>();
    group
        .groupSubscription()
        .forEach((id, joined) -> members.put(id, read(joined.userData(), Placement.Member.class)));
    String topic = membership.topic();
    int partitions = Objects.requireNonNullElse(cluster.partitionCountForTopic(topic), 0);
    // A node that was cut off may be in the group twice, until its old session runs out.
    Map<String, String> idOfNode = new HashMap<>();
    members.forEach(
        (id, member) ->
            idOfNode.merge(
                member.node(),
                id,
                (a, b) -> members.get(a).generation() >= members.get(b).generation() ? a : b));
    Map<String, Placement.Share> shares =
        membership.place(idOfNode.values().stream().map(members::get).toList(), partitions);
    Map<String, Assignment> assignments = new HashMap<>();
    members.forEach(
        (id, member) -> {
          Placement.Share share = shares.get(member.node());
          List<TopicPartition> own =
              share.partitions().stream().map(p -> new TopicPartition(topic, p)).toList();
          assignments.put(id, new Assignment(own, ByteBuffer.wrap(Json.write(share))));
        });
    return new GroupAssignment(assignments);
  }

  @Override
  public void onAssignment(Assignment assignment, ConsumerGroupMetadata group) {
    membership.given(read(assignment.userData(), Placement.Share.class), group.generationId());
  }

  private static <T> T read(ByteBuffer json, Class<T> type) {
    byte[] bytes = new byte[json.remaining()];
    json.duplicate().get(bytes);
    return Json.read(bytes, type);
  }
}
