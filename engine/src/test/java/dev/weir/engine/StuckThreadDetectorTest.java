package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StuckThreadDetectorTest {

  private static final Duration LIMIT = Duration.ofMillis(300);

  private record Steps(Runnable work) implements WorkerThread.Task {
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
  private final StuckThreadDetector detector = new StuckThreadDetector(LIMIT, now -> stuck = now);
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
  @ExpectedToFail(
      value = "Known issue: QUERY-2, a thread that waits for ever passes the health check",
      withExceptions = AssertionError.class)
  void aThreadThatWaitsForEverIsStuck() {
    start("blocked", () -> loop(LockSupport::park));
    for (int i = 0; i < 50; i++) {
      look();
    }

    assertThat(stuck).contains("weir-blocked");
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: QUERY-2, a node with a stuck thread keeps that thread's work",
      withExceptions = AssertionError.class)
  void aStuckThreadFailsItsNodeSoThatOthersTakeOver() {
    start("holding", () -> loop(Thread::onSpinWait));
    while (!stuck.contains("weir-holding")) {
      look();
    }

    assertThat(nodeFailure).isCompletedExceptionally();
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
    workers.add(new WorkerThread(name, new Steps(step), nodeFailure));
  }
}
