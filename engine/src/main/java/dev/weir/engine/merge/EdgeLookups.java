package dev.weir.engine.merge;

import dev.weir.core.fetch.EdgeFinder;
import dev.weir.core.merge.Edges;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.read.KafkaInputLog;
import java.util.Map;

/** Runs one {@link EdgeFinder} for all of a node's mergers, on connections of its own. */
final class EdgeLookups implements Worker.Task {

  private static final long BUSY_MS = 20;
  private static final long IDLE_MS = 1000;

  private final Brokers brokers;
  private final EdgeFinder finder;

  EdgeLookups(Context context) {
    brokers = new Brokers(context.kafka(), context.layout().job().topic());
    finder =
        new EdgeFinder(
            new KafkaInputLog(brokers, context.clock(), context.input()),
            context.layout().job().windowMs(),
            brokers::wakeUp);
  }

  /** For any thread. */
  Map<Integer, Edges> find(Edges.Request request) {
    return finder.find(request);
  }

  @Override
  public void step() {
    brokers.poll(finder.step() ? BUSY_MS : IDLE_MS);
  }

  @Override
  public void wakeUp() {
    brokers.wakeUp();
  }

  @Override
  public void finish() {
    brokers.close();
  }
}
