package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.JobHistory;
import dev.weir.kafka.TopicNames;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the nodes of a deleted job, when a new job takes its namespace. Those of a build before
 * format 3 do not notice that by themselves, and would publish into the new job's results.
 *
 * <p>Kafka remembers their transactional ids, which are fenced, so that none can publish without a
 * new claim. And they follow the job topic, and exit at a record that gives their job's next
 * version a later format. Builds that know that format pass the record over, since it has no file.
 */
final class EarlierJobs {

  private static final Logger LOG = LoggerFactory.getLogger(EarlierJobs.class);

  private static final int ANSWER_MS = 3000;

  /** A node reads on from the offset that it had reached in the deleted topic, so go beyond it. */
  private static final int FEWEST_RECORDS = 100;

  private record Merger(String id, int version) {}

  private final Admin admin;
  private final TopicNames topics;
  private final List<Merger> mergers;

  private EarlierJobs(Admin admin, TopicNames topics, List<Merger> mergers) {
    this.admin = admin;
    this.topics = topics;
    this.mergers = mergers;
  }

  /** Call before the new job is proposed. It finds none if Kafka does not say. */
  static EarlierJobs find(Admin admin, TopicNames topics) {
    try {
      var listed = admin.listTransactions(new ListTransactionsOptions().timeoutMs(ANSWER_MS));
      var ids = await(listed.all()).stream().map(TransactionListing::transactionalId).toList();
      return new EarlierJobs(
          admin, topics, mergers(topics, ids, await(admin.listTopics().names())));
    } catch (KafkaException e) {
      LOG.debug("Kafka does not say whether a job has had this namespace before", e);
      return new EarlierJobs(admin, topics, List.of());
    }
  }

  /** A live job may have a namespace that looks like a later version of this one. */
  private static List<Merger> mergers(TopicNames topics, Collection<String> ids, Set<String> all) {
    return ids.stream()
        .map(
            Pattern.compile(Pattern.quote(topics.namespace()) + "(?:\\.v(\\d{1,4}))?\\.merger-\\d+")
                ::matcher)
        .filter(Matcher::matches)
        .map(id -> new Merger(id.group(), id.group(1) == null ? 1 : Integer.parseInt(id.group(1))))
        .filter(each -> each.version() == 1 || !all.contains(jobTopicOfLookalike(topics, each)))
        .toList();
  }

  private static String jobTopicOfLookalike(TopicNames topics, Merger merger) {
    return new TopicNames(topics.ofVersion(merger.version()).versionNamespace()).job();
  }

  /** Call once the new job's definition is in the job topic. */
  void stopTheirNodes(Producer<byte[], byte[]> producer) {
    if (mergers.isEmpty()) {
      return;
    }
    // They may have heard of one more version than has had a merger.
    int versions = 1 + mergers.stream().mapToInt(Merger::version).max().orElseThrow();
    var sent =
        IntStream.range(0, Math.max(FEWEST_RECORDS, 4 * versions))
            .mapToObj(n -> producer.send(JobHistory.stopRecord(topics, 1 + n % versions)))
            .toList();
    try {
      sent.forEach(each -> await(each));
      var options = new FenceProducersOptions().timeoutMs(ANSWER_MS);
      await(admin.fenceProducers(mergers.stream().map(Merger::id).toList(), options).all());
    } catch (KafkaException e) {
      LOG.warn("Make sure that no node of this namespace's last job is left: {}", e.toString());
    }
  }
}
