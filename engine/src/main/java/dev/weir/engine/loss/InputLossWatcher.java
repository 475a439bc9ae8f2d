package dev.weir.engine.loss;

import dev.weir.core.job.Job;
import dev.weir.core.recount.InputLoss;
import dev.weir.core.recount.TailChecksums;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.loss.InputLossDetector.Finding;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node's mergers of input that the log has lost. A power cut takes the input's tail
 * together with the partials and checkpoints that could have shown it. An unclean election takes it
 * even from an input that is flushed, and the reader that had heard of it may be gone. So the
 * input's ends are saved to disk several times a second, and compared with the log after each
 * change of leader.
 */
public final class InputLossWatcher implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(InputLossWatcher.class);

  private static final Duration EVERY = Duration.ofMillis(200);

  private static final Duration RESTORE_CHECK = Duration.ofSeconds(1);

  private static final int LOOKS_BETWEEN_TAILS = 5;

  /** After this, a partition that has not answered no longer holds results up. */
  private static final Duration FIRST_LOOK_PATIENCE = Duration.ofSeconds(10);

  private static final Duration BILL_PATIENCE = Duration.ofSeconds(60);

  private final NodeContext context;
  private final String jobId;
  private final BooleanSupplier savesEnds;
  private final InputEndsTopic topic;

  /** Empty while the node has had no shard, and only keeps the note that shows a restore. */
  private volatile OptionalLong neededSinceNs = OptionalLong.empty();

  private InputLossDetector detector;
  private ReachedEnd noted;
  private long restoreCheckedNs = System.nanoTime() - RESTORE_CHECK.toNanos();
  private boolean hasCaughtUp;
  private long looks;
  private volatile boolean hasLooked;
  private final Set<InputLoss> heard = new HashSet<>();
  private volatile Optional<LongPredicate> lostWindows = Optional.empty();

  /** Only a few nodes need save the ends. The others look once, and then follow those. */
  public InputLossWatcher(NodeContext context, BooleanSupplier savesEnds) {
    this.context = context;
    this.savesEnds = savesEnds;
    topic = new InputEndsTopic(context.kafka(), context.topics());
    jobId = context.history().get().first().id();
    noted = ReachedEnd.readFrom(context.folder(), jobId);
    detector = newDetector(context);
  }

  private static InputLossDetector newDetector(NodeContext context) {
    String input = context.compiled().job().topic();
    return new InputLossDetector(
        context.kafka(), input, context.clock()::nowMs, InputLossDetector.ANSWER_MS);
  }

  /**
   * Every loss, with one that no node has noticed yet. It waits for the leaders, and saves nothing.
   */
  public static Set<InputLoss> lookOnce(KafkaSettings kafka, Job job, LongSupplier clock) {
    try (var topic = new InputEndsTopic(kafka, new TopicNames(job.namespace()));
        var detector =
            new InputLossDetector(kafka, job.topic(), clock, InputLossDetector.PATIENT_MS)) {
      topic.catchUp();
      long giveUpNs = System.nanoTime() + BILL_PATIENCE.toNanos();
      Set<InputLoss> losses = new HashSet<>(topic.losses());
      while (System.nanoTime() - giveUpNs < 0) {
        Finding finding = detector.look(topic.ends(), topic.tails(), losses);
        if (finding.isComplete()) {
          finding.loss().ifPresent(losses::add);
          return losses;
        }
        WorkerThread.rest(20);
      }
      throw new TimeoutException(
          "A leader of " + job.topic() + " does not answer. Is a broker down?");
    }
  }

  /** Has it look at the input, since the node has its first shard. */
  public void beginLooking() {
    if (neededSinceNs.isEmpty()) {
      neededSinceNs = OptionalLong.of(System.nanoTime());
    }
  }

  /** Whether mergers may publish. For any thread. */
  public boolean hasLooked() {
    long nowNs = System.nanoTime();
    return hasLooked || nowNs - neededSinceNs.orElse(nowNs) > FIRST_LOOK_PATIENCE.toNanos();
  }

  /** Which windows, by their start, any loss may have reached. For any thread. */
  public Optional<LongPredicate> lostWindows() {
    return lostWindows;
  }

  @Override
  public void step() {
    try {
      if (!hasCaughtUp) {
        topic.catchUp();
        hasCaughtUp = true;
      }
      topic.losses().forEach(this::hear);
      if (System.nanoTime() - restoreCheckedNs >= RESTORE_CHECK.toNanos()) {
        checkForRestore();
        restoreCheckedNs = System.nanoTime();
      }
      boolean isNeeded = neededSinceNs.isPresent();
      if (isNeeded && (!hasLooked || savesEnds.getAsBoolean())) {
        look();
      }
      topic.follow(isNeeded && !hasLooked ? EVERY.dividedBy(10) : EVERY);
    } catch (KafkaException e) {
      LOG.debug("The input's ends cannot be checked or saved", e);
      hasCaughtUp = false;
      WorkerThread.rest(EVERY.toMillis());
    }
  }

  /**
   * A restore takes the saved ends back together with the input, and may bring back the same leader
   * epochs. Only a node that remembers later ends can tell.
   */
  private void checkForRestore() {
    ReachedEnd once = topic.reached().offset() > noted.offset() ? topic.reached() : noted;
    long askedMs = context.clock().nowMs();
    noted = once; // Until any loss is saved.
    long windowMs = context.compiled().job().windowLengthMs();
    OptionalLong restoredToMs =
        once.offset() > 0 ? topic.restoredToMs(once, windowMs) : OptionalLong.empty();
    if (restoredToMs.isPresent()) {
      long fromMs = restoredToMs.getAsLong();
      if (topic.losses().stream()
          .noneMatch(l -> l.seenMs() <= fromMs && l.toMs() > once.timeMs())) {
        InputLoss loss = new InputLoss(fromMs, fromMs, context.clock().nowMs());
        LOG.error(
            "Kafka has gone back in time, as after a restore from a backup. Windows from {} to {} cannot be exact",
            Instant.ofEpochMilli(loss.fromMs()),
            Instant.ofEpochMilli(loss.toMs()));
        hear(loss);
        topic.save(loss);
      }
      // The backup may have lower leader epochs, which a client that knows higher ones ignores.
      detector.close();
      detector = newDetector(context);
      topic.readAgain();
    }
    noted = topic.reached().heldAt(askedMs);
    noted.writeTo(context.folder(), jobId);
  }

  private void look() {
    Finding finding = detector.look(topic.ends(), topic.tails(), topic.losses());
    if (finding.loss().isPresent()) {
      // This node may have been paused, while another dated the same loss long ago.
      topic.catchUp();
      finding = detector.look(topic.ends(), topic.tails(), topic.losses());
      topic.losses().forEach(this::hear);
    }
    if (finding.loss().isPresent()) {
      InputLoss loss = finding.loss().get();
      LOG.error(
          "The input has lost events that it had acknowledged, as after a power cut without flush.messages=1. Windows from {} to {} cannot be exact",
          Instant.ofEpochMilli(loss.seenMs()),
          Instant.ofEpochMilli(loss.toMs()));
      hear(loss);
      topic.save(loss); // Before the new ends, which replace the evidence.
    }
    hasLooked |= finding.isComplete();
    if (savesEnds.getAsBoolean() || finding.loss().isPresent()) {
      saveTails(finding);
      topic.save(finding.ends());
    }
  }

  /** A log that is flushed loses its tail only with its leader. */
  private void saveTails(Finding finding) {
    if (finding.loss().isPresent()) {
      topic.save(finding.tails());
    } else if (!context.input().isFlushed() && ++looks % LOOKS_BETWEEN_TAILS == 0) {
      TailChecksums tails = detector.renew(finding.tails());
      if (!tails.byPartition().isEmpty()) {
        topic.save(tails);
      }
    }
  }

  private void hear(InputLoss loss) {
    if (heard.add(loss)) {
      Set<InputLoss> all = Set.copyOf(heard);
      long lengthMs = context.compiled().job().windowLengthMs();
      lostWindows =
          Optional.of(
              startMs ->
                  all.stream().anyMatch(each -> each.touches(startMs, startMs + lengthMs, false)));
    }
  }

  @Override
  public void finish() {
    detector.close();
    topic.close();
  }
}
