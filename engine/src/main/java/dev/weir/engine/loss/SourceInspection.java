package dev.weir.engine.loss;

import dev.weir.core.job.Job;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.loss.InputLoss;
import dev.weir.core.loss.LeaderChange;
import dev.weir.engine.Durability;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.loss.InputLossDetector.Finding;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * A command's own look at one source, which also finds what no node has noticed yet. It waits for
 * every leader. One thread owns an instance.
 */
final class SourceInspection implements AutoCloseable {

  private final String input;
  private final Duration patience;
  private final InputEndsTopic topic;
  private final InputLossDetector detector;
  private final Supplier<Optional<InputDoubt>> forgotten;
  private final Supplier<Optional<InputDoubt>> moving;

  SourceInspection(
      KafkaSettings kafka,
      Admin admin,
      Job job,
      int source,
      LongSupplier clock,
      Duration patience) {
    this.patience = patience;
    input = job.topics().get(source);
    var durability =
        Durability.of(InputSettingsWatcher.settingsOf(admin, input, new DescribeConfigsOptions()));
    var topics = new TopicNames(job.namespace());
    var lost = new LostFindings(kafka, admin, source);
    topic = new InputEndsTopic(kafka, topics.ofSource(source), () -> lost.lastResultMs(topics));
    Supplier<JobHistory> history = () -> JobHistory.read(kafka, topics).orElseThrow();
    forgotten = () -> lost.doubt(topic, history, clock);
    moving = () -> lost.doubtOfMove(topic, history, clock);
    detector =
        new InputLossDetector(kafka, admin, input, () -> durability, clock, patience.dividedBy(2));
  }

  /** Every loss, and the doubts in [fromMs, toMs) that nobody has accepted. It saves nothing. */
  InputGaps gaps(long fromMs, long toMs) {
    Finding finding = look(fromMs, toMs);
    Set<InputLoss> losses = new HashSet<>(topic.losses());
    finding.loss().ifPresent(losses::add);
    List<InputDoubt> found =
        mayTouch(finding, fromMs, toMs) ? detector.narrowDoubts(finding) : List.of();
    return new InputGaps(
        losses,
        InputDoubt.joined(
            Stream.of(forgotten.get().or(moving).stream().toList(), topic.doubts(), found)
                .flatMap(List::stream)
                .filter(doubt -> doubt.touches(fromMs, toMs))
                .toList()));
  }

  /** Accepts the time in [fromMs, toMs) that is in doubt, and gives it. */
  List<InputDoubt> accept(long fromMs, long toMs) {
    Finding finding = look(fromMs, toMs);
    forgotten.get().ifPresent(topic::replaceLostFindings);
    Optional<InputDoubt> move = moving.get();
    // It saves no ends during a move, since those would say that a merger has run.
    move.filter(doubt -> doubt.touches(fromMs, toMs))
        .ifPresent(doubt -> topic.save(new InputDoubt.Entry(doubt, false)));
    if (move.isEmpty() && mayTouch(finding, fromMs, toMs)) {
      topic.save(finding, detector.narrowDoubts(finding));
    }
    var doubts = topic.doubts().stream().filter(each -> each.touches(fromMs, toMs)).toList();
    topic.accept(fromMs, toMs);
    return InputDoubt.joined(
        doubts.stream().flatMap(doubt -> doubt.within(fromMs, toMs).stream()).toList());
  }

  /** Whether the job has been loaded here, and no merger had run by the last look. */
  boolean isMoving() {
    return moving.get().isPresent();
  }

  /**
   * If a change of leader matters to that time, running nodes are given a while to vouch for it.
   */
  private Finding look(long fromMs, long toMs) {
    Finding finding = completeLook();
    long endNs = System.nanoTime() + InputLossWatcher.GRACE.toNanos();
    while (mayTouch(finding, fromMs, toMs) && System.nanoTime() - endNs < 0) {
      WorkerThread.rest(200);
      finding = completeLook();
    }
    return finding;
  }

  private static boolean mayTouch(Finding finding, long fromMs, long toMs) {
    return LeaderChange.widestDoubts(finding.unexplained().values()).stream()
        .anyMatch(doubt -> doubt.touches(fromMs, toMs));
  }

  private Finding completeLook() {
    topic.catchUp();
    long giveUpNs = System.nanoTime() + patience.toNanos();
    while (System.nanoTime() - giveUpNs < 0) {
      Finding finding = detector.look(topic);
      if (finding.isComplete()) {
        return finding;
      }
      WorkerThread.rest(20);
    }
    throw new TimeoutException("A leader of " + input + " does not answer. Is a broker down?");
  }

  @Override
  public void close() {
    detector.close();
    topic.close();
  }
}
