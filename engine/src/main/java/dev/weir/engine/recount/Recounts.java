package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.recount.ExactJob;
import dev.weir.engine.Context;
import dev.weir.engine.CpuLimit;
import dev.weir.engine.Node;
import dev.weir.engine.Worker;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.Lanes;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A node's threads for recounts. They have nothing to save, so stopping them waits for nothing. */
public final class Recounts implements AutoCloseable {

  private static final int MOST_READERS = 8;

  private final List<Worker> workers = new ArrayList<>();

  public Recounts(
      Context context,
      Set<Node.Role> roles,
      CpuLimit cpu,
      Lanes lanes,
      MergerReplicas replicas,
      BooleanSupplier isWarm) {
    Job job = context.layout().job();
    if (job.recounts() == Job.Recounts.OFF) {
      return;
    }
    Layout layout = ExactJob.layout(job, job.queries());
    Pacer pacer = new Pacer(context, cpu, lanes, isWarm);
    FunctionCounter.builder("weir.recount.cpu.seconds", cpu, CpuLimit::backgroundSeconds)
        .description("CPU time spent on recounts")
        .register(context.meters());
    if (roles.contains(Node.Role.MERGER)) {
      var coordinator =
          new Coordinator(context, layout, pacer, () -> replicas.publishing().contains(0));
      workers.add(context.start("recount-coordinator", coordinator));
    }
    if (roles.contains(Node.Role.READER)) {
      Counter events =
          Counter.builder("weir.recount.events")
              .description("Events decoded for recounts")
              .register(context.meters());
      RequestFollower requests = new RequestFollower(context);
      workers.add(context.start("recount-requests", requests));
      for (int i = 0; i < Math.min(MOST_READERS, Pacer.MOST_SHARE * cpu.cpus()); i++) {
        var reader = new RecountReader(context, layout, lanes, pacer, requests, events);
        workers.add(context.start("recount-" + i, reader));
      }
    }
  }

  @Override
  public void close() {
    workers.forEach(Worker::abandon);
  }
}
