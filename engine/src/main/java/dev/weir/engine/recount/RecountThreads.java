package dev.weir.engine.recount;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.recount.UnsampledJob;
import dev.weir.engine.CpuLimit;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.ReaderThreads;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A node's threads for recounts. They have nothing to save, so stopping them waits for nothing. */
public final class RecountThreads implements AutoCloseable {

  private static final int MOST_READERS = 8;

  private final List<WorkerThread> workers = new ArrayList<>();

  public RecountThreads(
      NodeContext context,
      boolean merges,
      boolean reads,
      CpuLimit cpu,
      ReaderThreads readerThreads,
      MergerReplicas replicas,
      BooleanSupplier isWarm) {
    Job job = context.layout().job();
    if (job.recounts() == Job.Recounts.OFF) {
      return;
    }
    CompiledJob layout = UnsampledJob.layout(job, job.queries());
    RecountCpuThrottle pacer = new RecountCpuThrottle(context, cpu, readerThreads, isWarm);
    FunctionCounter.builder("weir.recount.cpu.seconds", cpu, CpuLimit::backgroundSeconds)
        .description("CPU time spent on recounts")
        .register(context.meters());
    if (merges) {
      var coordinator =
          new RecountCoordinator(context, layout, pacer, () -> replicas.publishing().contains(0));
      workers.add(context.start("recount-coordinator", coordinator));
    }
    if (reads) {
      Counter events =
          Counter.builder("weir.recount.events")
              .description("Events decoded for recounts")
              .register(context.meters());
      RecountRequestFollower requests = new RecountRequestFollower(context);
      workers.add(context.start("recount-requests", requests));
      for (int i = 0; i < Math.min(MOST_READERS, RecountCpuThrottle.MOST_SHARE * cpu.cpus()); i++) {
        var reader = new RecountReader(context, layout, readerThreads, pacer, requests, events);
        workers.add(context.start("recount-" + i, reader));
      }
    }
  }

  @Override
  public void close() {
    workers.forEach(WorkerThread::abandon);
  }
}
