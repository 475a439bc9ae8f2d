package dev.weir.lab.sim.cluster;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.compose.PaneMessage;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;

/** What Kafka holds for composers: each shard's panes, a ledger, a snapshot and who may publish. */
final class SimulatedComposerTopics {

  final List<List<byte[]>> feeds;

  /** A claim is an empty entry. */
  final List<Optional<ComposerLedger>> ledger = new ArrayList<>();

  Optional<byte[]> snapshot = Optional.empty();
  int epoch;

  private final CompiledJob compiled;

  /** It meets no fault, and so says what every replica must publish. */
  private final Composer undisturbed;

  private final Map<Long, List<PaneResult>> waiting = new HashMap<>();
  private final Queue<ComposedWindow> unpublished = new ArrayDeque<>();

  SimulatedComposerTopics(CompiledJob compiled, int shards) {
    this.compiled = compiled;
    feeds = Stream.<List<byte[]>>generate(ArrayList::new).limit(shards).toList();
    undisturbed = new Composer(compiled, shards, SimulatedJobs.START_MS);
  }

  /** Takes the pane that a merger has committed with a ledger. */
  void append(Result result, PublicationLedger mergers) {
    PaneMessage message = PaneMessage.of(SimulatedJobs.START_MS, result);
    feeds.get(result.shard()).addAll(message.settledBefore(mergers.settledBeforeMs()).toRecords());
    List<PaneResult> shards = waiting.computeIfAbsent(result.windowMs(), ms -> new ArrayList<>());
    shards.add(message.pane(compiled).orElseThrow());
    shards.sort(Comparator.comparingInt(pane -> pane.result().shard()));
    while (waiting.getOrDefault(undisturbed.nextPaneMs(), List.of()).size() == feeds.size()) {
      unpublished.addAll(undisturbed.add(waiting.remove(undisturbed.nextPaneMs())));
    }
  }

  void commit(List<ComposedWindow> windows, ComposerLedger state) {
    for (ComposedWindow window : windows) {
      Invariants.require(
          window.equals(unpublished.poll()),
          "composed windows come once each, in order, and as their panes alone give them");
    }
    ledger.add(ComposerLedger.parse(state.toBytes()));
  }
}
