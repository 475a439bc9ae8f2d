package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StuckThreadDetectorTest {

  private static final Duration LIMIT = Duration.ofMillis(300);

  private record Steps(Runnable work, boolean holdsUpOthers) implements WorkerThread.Task {
    @Override
    public void step() {
      work.run();
    }

    @Override
    public void finish() {}
  }

  private final List<WorkerThread> workers = new ArrayList<>();
  private final Set<String> everStuck = new HashSet<>();
  private final CompletableFuture<Void> nodeFailure = new CompletableFuture<>();
  private List<String> stuck = List.of();
  private boolean isKafkaSound = true;
  private final StuckThreadDetector detector =
      new StuckThreadDetector(LIMIT, () -> this.isKafkaSound, now -> stuck = now);
  private volatile boolean loops = true;

  @AfterEach
  void stop() {
    loops = false;
    workers.forEach(WorkerThread::close);
  }

  @Test
  void onlyAThreadThatSpinsIsStuckAndOnlyUntilItMovesOn() {
    start("busy", Thread::onSpinWait);
    start("waiting", () -> WorkerThread.rest(600_000));
    start("spinning", () -> loop(Thread::onSpinWait));
    while (!stuck.contains("weir-spinning")) {
      look();
    }
    loops = false;
    while (stuck.contains("weir-spinning")) {
      look();
    }

    assertThat(everStuck).doesNotContain("weir-busy", "weir-waiting");
  }

  @Test
  void aLongStepThatPollsOrGetsSomewhereIsNotStuck() {
    start("polling", () -> loop(() -> WorkerThread.rest(0)));
    start("working", () -> loop(WorkerThread::noteProgress));
    while (workers.stream().anyMatch(worker -> cpuNs(worker) < 3 * LIMIT.toNanos())) {
      look();
    }

    assertThat(everStuck).doesNotContain("weir-polling", "weir-working");
  }

  @Test
  void aJumpOfTheCpuClockIsNotTakenForSpinning() {
    long[] cpuNs = {0};
    var fooled =
        new StuckThreadDetector(
            Duration.ofMinutes(1), () -> true, everStuck::addAll, thread -> cpuNs[0]);
    start("resting", () -> WorkerThread.rest(600_000));
    while (!workers.get(0).isResting()) {
      Thread.onSpinWait();
    }
    fooled.look();
    fooled.look();
    cpuNs[0] = Duration.ofSeconds(1300).toNanos();
    fooled.look();
    fooled.look();

    assertThat(everStuck).isEmpty();
    assertThat(nodeFailure).isNotDone();
  }

  @Test
  void aRestingThreadIsNotStuckHoweverOftenTheCpuClockJumps() {
    long[] cpuNs = {0};
    var fooled =
        new StuckThreadDetector(
            Duration.ofMinutes(1), () -> true, everStuck::addAll, thread -> cpuNs[0]);
    start("resting", () -> WorkerThread.rest(600_000));
    while (!workers.get(0).isResting()) {
      Thread.onSpinWait();
    }
    for (int jump = 0; jump < 6; jump++) {
      cpuNs[0] += Duration.ofSeconds(1300).toNanos();
      fooled.look();
    }

    assertThat(everStuck).doesNotContain("weir-resting");
  }

  @Test
  void aThreadThatWaitsForEverIsStuck() {
    start("blocked", () -> loop(LockSupport::park));
    start("resting", () -> WorkerThread.rest(600_000));
    lookUntil(nodeFailure::isDone);

    assertThat(stuck).contains("weir-blocked");
    assertThat(everStuck).doesNotContain("weir-resting");
  }

  @Test
  void aWaitIsExcusedWhileKafkaIsNotSoundAndBeginsAgainAfterwards() {
    isKafkaSound = false;
    start("blocked", () -> loop(LockSupport::park));
    for (int i = 0; i < 100; i++) {
      look();
    }
    isKafkaSound = true;
    look();

    assertThat(everStuck).doesNotContain("weir-blocked");
  }

  @Test
  void aThreadThatPollsThroughALongOutageIsNotStuck() {
    isKafkaSound = false;
    start("asking", () -> loop(StuckThreadDetectorTest::pollOnce));
    lookUntil(() -> cpuNs(workers.get(0)) > 1.2 * LIMIT.toNanos());
    look();

    assertThat(everStuck).doesNotContain("weir-asking");
  }

  /** Uses under a tenth of a core, as a client does that waits for a broker. */
  private static void pollOnce() {
    for (long untilNs = System.nanoTime() + 1_000_000; System.nanoTime() < untilNs; ) {
      Thread.onSpinWait();
    }
    LockSupport.parkNanos(10_000_000);
  }

  @Test
  void aPauseOfTheWholeProcessIsNoWait() throws InterruptedException {
    start("blocked", () -> loop(LockSupport::park));
    for (int i = 0; i < 5; i++) {
      look();
    }
    Thread.sleep(7 * LIMIT.toMillis());
    look();

    assertThat(everStuck).doesNotContain("weir-blocked");
  }

  @Test
  void aThreadThatWaitsForALockIsNotStuckWhileItsHolderWorks() {
    Object lock = new Object();
    synchronized (lock) {
      start(
          "queued",
          () -> {
            synchronized (lock) {
              WorkerThread.rest(1);
            }
          });
      start("blocked", () -> loop(LockSupport::park));
      lookUntil(nodeFailure::isDone);
    }

    assertThat(everStuck).contains("weir-blocked").doesNotContain("weir-queued");
  }

  @Test
  void aStuckThreadFailsItsNodeSoThatOthersTakeOver() {
    start("holding", () -> loop(Thread::onSpinWait));
    lookUntil(nodeFailure::isDone);

    assertThat(stuck).contains("weir-holding");
    assertThatThrownBy(nodeFailure::join).hasRootCauseMessage("Thread weir-holding is stuck");
  }

  @Test
  void aStuckThreadThatHoldsNobodyUpFailsOnlyTheHealthCheck() {
    Steps spins = new Steps(() -> loop(Thread::onSpinWait), false);
    workers.add(new WorkerThread("recount", spins, nodeFailure));
    lookUntil(() -> cpuNs(workers.get(0)) > 4 * LIMIT.toNanos() && stuck.contains("weir-recount"));
    look();

    assertThat(stuck).contains("weir-recount");
    assertThat(nodeFailure).isNotDone();
  }

  private void lookUntil(BooleanSupplier isDone) {
    while (!isDone.getAsBoolean()) {
      look();
    }
  }

  private void look() {
    detector.look();
    everStuck.addAll(stuck);
    WorkerThread.rest(20);
  }

  private void loop(Runnable body) {
    while (loops) {
      body.run();
    }
  }

  private static long cpuNs(WorkerThread worker) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(worker.thread().getId());
  }

  private void start(String name, Runnable step) {
    workers.add(new WorkerThread(name, new Steps(step, true), nodeFailure));
  }
}
