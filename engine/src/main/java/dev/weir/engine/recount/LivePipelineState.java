package dev.weir.engine.recount;

import dev.weir.engine.NodeContext;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.ReaderThreads;

/** What recounts need to know of a node's work on the version of the job that holds now. */
public interface LivePipelineState {

  NodeContext context();

  ReaderThreads readerThreads();

  MergerReplicas replicas();

  /** Whether a partition's leader is known to be in another zone than this node. */
  boolean isFar(int partition);

  /** False while the node is warming up. */
  boolean isAvailable();
}
