package dev.weir.kafka.probe;

import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.SharedClients;
import dev.weir.kafka.log.BrokerClient;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The one connection to each broker over which a process puts small questions to a broker of its
 * own choosing. A frozen broker holds up no other's answers. For any thread.
 */
public final class ProbeClient implements AutoCloseable {
  private static final long IDLE_MS = 1000;
  private static final AtomicLong LOOPS = new AtomicLong();
  private static final SharedClients.Kind<Loop> KIND =
      new SharedClients.Kind<>(Loop::new, Loop::stop);

  private static final class Loop {
    final long id = LOOPS.incrementAndGet();
    final BrokerClient brokers;
    final Queue<Consumer<BrokerClient>> tasks = new ConcurrentLinkedQueue<>();
    volatile boolean isStopped;

    Loop(KafkaSettings kafka) {
      brokers = new BrokerClient(kafka, new InputPartitions(List.of()));
      new DaemonThreads("weir-probes").execute(this::run);
    }

    void run() {
      try (brokers) {
        while (!isStopped) {
          for (var task = tasks.poll(); task != null; task = tasks.poll()) {
            task.accept(brokers);
          }
          brokers.poll(IDLE_MS);
        }
      }
    }

    /** A retry may come after the last user has gone, and is then dropped. */
    void submit(Consumer<BrokerClient> task) {
      if (!isStopped) {
        tasks.add(task);
        brokers.wakeUp();
      }
    }

    void stop() {
      isStopped = true;
      brokers.wakeUp();
    }
  }

  private final SharedClients.Lease<Loop> loop;

  public ProbeClient(KafkaSettings kafka) {
    loop = kafka.sharedWithAllCopies().lease(KIND);
  }

  /** The same for all users at one time, and new if all had closed it meanwhile. */
  long id() {
    return loop.get().id;
  }

  /** For a retry that does not block. */
  static Executor after(long delayMs) {
    return CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run);
  }

  /** Runs a task, and later its handlers, on the client's thread. None of them may block. */
  public void execute(Consumer<BrokerClient> task) {
    loop.get().submit(task);
  }

  /** The same, and waits for the task itself. */
  public <T> T call(Function<BrokerClient, T> task) {
    return KafkaFutures.await(
        CompletableFuture.supplyAsync(
            () -> task.apply(loop.get().brokers), step -> execute(brokers -> step.run())));
  }

  @Override
  public void close() {
    loop.close();
  }
}
