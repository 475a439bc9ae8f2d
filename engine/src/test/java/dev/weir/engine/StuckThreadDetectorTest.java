package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StuckThreadDetectorTest {

  private record Steps(Runnable work) implements WorkerThread.Task {
    @Override
    public void step() {
      work.run();
    }

    @Override
    public void finish() {}
  }

  private volatile boolean spins = true;

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void onlyAThreadThatSpinsInOneStepIsReported() {
    List<String> stuck = new ArrayList<>();
    var detector =
        new StuckThreadDetector(Duration.ofMillis(300), thread -> stuck.add(thread.getName()));
    List<WorkerThread> workers =
        List.of(
            start("busy", Thread::onSpinWait),
            start("waiting", () -> WorkerThread.rest(600_000)),
            start("spinning", this::spin));
    try {
      while (!stuck.contains("weir-spinning")) {
        detector.look();
        WorkerThread.rest(20);
      }
    } finally {
      spins = false;
      workers.forEach(WorkerThread::close);
    }

    assertThat(stuck).doesNotContain("weir-busy", "weir-waiting");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLongStepThatNotesItsProgressCountsAsSeveral() {
    CompletableFuture<Void> noted = new CompletableFuture<>();
    Runnable step =
        () -> {
          WorkerThread.noteProgress();
          noted.complete(null);
          spin();
        };
    try (WorkerThread worker = start("progressing", step)) {
      noted.join();
      long steps = worker.steps();
      spins = false;
      assertThat(steps).isOne();
    }
  }

  private void spin() {
    while (spins) {
      Thread.onSpinWait();
    }
  }

  private static WorkerThread start(String name, Runnable step) {
    return new WorkerThread(name, new Steps(step), new CompletableFuture<>());
  }
}
