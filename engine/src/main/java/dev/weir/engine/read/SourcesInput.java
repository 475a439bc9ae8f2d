package dev.weir.engine.read;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.CutPlace;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.Sources;
import dev.weir.core.merge.MergeDecision;
import dev.weir.engine.InputConnection;
import dev.weir.engine.InputSource;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.job.JobHistory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a job's sources as one input. Each is opened as if it were the only one, by its brokers'
 * stamps or by cuts of its own. For any thread.
 */
public final class SourcesInput implements InputSource {
  private static final Logger LOG = LoggerFactory.getLogger(SourcesInput.class);

  public static final int EVERY_MS = 500;

  private final InputSourceContext setup;
  private final long wanted;
  private final Map<Integer, InputSource> opened = new ConcurrentHashMap<>();
  private boolean isClosed;

  private SourcesInput(InputSourceContext setup, long wanted) {
    this.setup = setup;
    this.wanted = wanted;
  }

  /** Opens a set of sources. Of several, one whose topic is gone is left for {@link #openNew}. */
  public static SourcesInput open(InputSourceContext setup, long sources) {
    SourcesInput input = new SourcesInput(setup, sources);
    try {
      input.openNew();
    } catch (RuntimeException e) {
      input.close();
      throw e;
    }
    return input;
  }

  /** Opens those that it does not have yet, as when a change of job has added one. */
  public synchronized void openNew() {
    int sources = setup.history().get().inputTopics().size();
    for (int source = 0; source < sources && !isClosed; source++) {
      try {
        if (Sources.has(wanted, source) && !opened.containsKey(source)) {
          opened.put(source, InputSourceFactory.open(setup.ofSource(source)));
        }
      } catch (UnknownTopicOrPartitionException gone) {
        if (sources == 1) {
          throw gone;
        }
        LOG.debug("Source {} cannot be opened", source, gone);
      }
    }
  }

  @Override
  public InputConnection connect() {
    return new SourcesConnection(setup, source -> Optional.ofNullable(opened.get(source)));
  }

  /** The open sources that the window at a time has. */
  private Stream<Map.Entry<Integer, InputSource>> at(long windowMs) {
    JobHistory history = setup.history().get();
    int sources = history.outline(history.at(windowMs)).sources().count();
    return opened.entrySet().stream().filter(each -> each.getKey() < sources);
  }

  private WindowEdges edges(long windowMs, BiFunction<Integer, InputSource, WindowEdges> ofSource) {
    List<Map.Entry<Integer, InputSource>> sources = at(windowMs).toList();
    if (setup.history().get().jobAt(windowMs).sources().count() == 1) {
      return sources.isEmpty() ? WindowEdges.SOUND : ofSource.apply(0, sources.get(0).getValue());
    }
    return sources.stream()
        .map(each -> ofSource.apply(each.getKey(), each.getValue()).ofSource(each.getKey()))
        .reduce(WindowEdges::beside)
        .orElse(WindowEdges.SOUND);
  }

  @Override
  public WindowEdges edgesOfResult(MergeDecision result, long windowEndMs) {
    return edges(
        result.windowMs(),
        (number, source) ->
            source.edgesOfResult(
                setup.ofSource(number).ownPart(result).orElseThrow(), windowEndMs));
  }

  @Override
  public WindowEdges edgesOfRecount(long windowMs, long windowEndMs) {
    return edges(windowMs, (number, source) -> source.edgesOfRecount(windowMs, windowEndMs));
  }

  @Override
  public CutDoubt doubtAt(long boundaryMs) {
    return at(boundaryMs)
        .map(each -> each.getValue().doubtAt(boundaryMs).ofSource(each.getKey()))
        .reduce(CutDoubt::plus)
        .orElse(CutDoubt.NONE);
  }

  @Override
  public List<CutPlace> cutsAt(int source, long boundaryMs) {
    return opened.containsKey(source) ? opened.get(source).cutsAt(source, boundaryMs) : List.of();
  }

  @Override
  public long lostByMs(int source) {
    return opened.containsKey(source) ? opened.get(source).lostByMs(source) : -1;
  }

  @Override
  public boolean isDeleted(String topic) {
    return setup.settings().isDeleted(topic);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    opened.values().forEach(InputSource::close);
  }
}
