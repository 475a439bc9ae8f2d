package dev.weir.cli.bill;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Field;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.HeapShare;
import dev.weir.engine.bill.BillEdges;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.recount.UnseenStragglers;
import dev.weir.gateway.log.RangeLoader;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.ExactSums;
import dev.weir.gateway.store.ExactSums.Stretch;
import dev.weir.gateway.store.OldData;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.decode.Decoders;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;

/**
 * Works out a bill from rollups, exact results and recounts, and reads the input only for the
 * windows that have none of those.
 */
public record BillFromResults(
    KafkaSettings kafka, JobHistory history, Bill bill, PrintStream notes) {

  /** Totals that together cover the bill's range. */
  public List<ExactTotals> totals() {
    try {
      return bill.sums().flatMap(this::fromResults).orElseGet(this::fromInput);
    } catch (UnanswerableException e) {
      notes.println("weir: " + e.getMessage());
      return fromInput();
    } catch (KafkaException e) {
      throw new SetupException("Cannot read the results: " + e.getMessage(), e);
    }
  }

  private List<ExactTotals> fromInput() {
    noteReading(bill.range());
    return bill.recount(kafka);
  }

  private void noteReading(Stretch part) {
    notes.printf(
        "weir: Reading the input from %s to %s, since results do not give its exact totals.%n",
        Instant.ofEpochMilli(part.fromMs()), Instant.ofEpochMilli(part.toMs()));
  }

  private Optional<List<ExactTotals>> fromResults(Query sums) {
    long heapBytes = HeapShare.GATEWAY_HISTORY.of(Runtime.getRuntime().maxMemory());
    DiskCache disk = DiskCache.in(Path.of(System.getProperty("java.io.tmpdir")));
    ResultStore store = ResultStore.of(history, new StoreRoom(heapBytes, disk));
    Query query = store.versions().publisherOf(sums.name(), bill.range().toMs() - 1).orElse(null);
    if (query == null) {
      return Optional.empty();
    }
    List<Aggregate> aggregates =
        sums.measures().stream().flatMap(Measure::aggregates).distinct().toList();
    new RangeLoader(kafka, history, store, query, bill.range()).load();
    ExactSums exact = exactSums(store, query, aggregates);
    if (exact.covered().isEmpty()) {
      return Optional.empty();
    }
    while (OldData.readFor(exact::addMore)) {
      store.tidy();
    }
    var stored = new ExactTotals(new CompiledJob(bill.job()), sums, Decoders.of(bill.job()));
    ExactSums.Receiver add =
        (group, units, sketches) ->
            stored.addSums(held(group.asList()), aggregates, units, sketches, exact.limits());
    if (!exact.forEachGroup(add)) {
      return Optional.empty();
    }
    UnusedEvents unused = UnusedEvents.NONE;
    for (Stretch closed : exact.covered()) {
      unused = unused.plus(unusedIn(closed, exact, query.isInEventTime(), stored));
    }
    noteShortfalls(exact, unused.withUnsampledAsUnread(), stored);
    List<ExactTotals> totals = new ArrayList<>(List.of(stored));
    for (Stretch gap : exact.gaps()) {
      noteReading(gap);
      Optional<List<ExactTotals>> read = bill.recount(kafka, gap);
      if (read.isEmpty()) {
        return Optional.empty();
      }
      totals.addAll(read.get());
    }
    return Optional.of(totals);
  }

  /** Only a later result shows that a window lacks stragglers, and no node may be running. */
  private ExactSums exactSums(ResultStore store, Query query, List<Aggregate> aggregates) {
    Supplier<ExactSums> sums = () -> new ExactSums(store, query, aggregates, bill.range());
    ExactSums believed = OldData.readFor(sums);
    if (believed.covered().isEmpty()) {
      return believed;
    }
    long toMs = believed.covered().get(believed.covered().size() - 1).toMs();
    long closedMs = toMs + store.versions().scheduleAt(query, toMs - 1).latenessMs();
    long paneEndMs = history.windowBefore(closedMs) + history.jobAt(closedMs - 1).windowLengthMs();
    var closings = UnseenStragglers.closings(kafka, history, paneEndMs);
    List<StragglerNotice> unseen = UnseenStragglers.after(kafka, history, closings, paneEndMs);
    unseen.forEach(store::add);
    return unseen.isEmpty() ? believed : OldData.readFor(sums);
  }

  /**
   * What results say that some windows lack. In event time it goes by them only as far as they have
   * exact counts, and adds what it finds in the input after that to the totals.
   */
  private UnusedEvents unusedIn(
      Stretch closed, ExactSums exact, boolean isInEventTime, ExactTotals totals) {
    if (!isInEventTime || !(bill instanceof Bill.Composed composed)) {
      return OldData.readFor(() -> exact.unused(closed));
    }
    long countedToMs = OldData.readFor(() -> exact.lateCountedToMs(closed));
    long estimatedToMs = OldData.readFor(() -> exact.lateEstimatedToMs(closed));
    long searchFromMs =
        countedToMs == estimatedToMs || composed.holdsInputSince(kafka, countedToMs)
            ? countedToMs
            : estimatedToMs;
    composed.countLateSince(kafka, closed, searchFromMs, totals);
    return OldData.readFor(() -> exact.unused(closed, searchFromMs));
  }

  private List<String> held(List<String> group) {
    List<Field> fields = bill.groupFields();
    return IntStream.range(0, Math.min(fields.size(), group.size()))
        .mapToObj(at -> fields.get(at).held(group.get(at)))
        .toList();
  }

  private void noteShortfalls(ExactSums exact, UnusedEvents unused, ExactTotals stored) {
    unused.ofUnseenInput().ifPresent(stored::note);
    stored.countEvents(unused.all(), unused.invalid(), unused.mostCounted(), unused::mostCounted);
    stored.countOwners(unused.owners().byGroup(), this::held);
    BillEdges edges = new BillEdges(List.of(bill.range().fromMs(), bill.range().toMs()));
    OldData.readFor(exact::doubts)
        .forEach((atMs, doubt) -> edges.shortfall(atMs, doubt).ifPresent(stored::note));
    BillEdges.ofCopiesInDoubt(OldData.readFor(exact::copiesInDoubt)).ifPresent(stored::note);
  }
}
