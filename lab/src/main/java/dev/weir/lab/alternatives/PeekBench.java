package dev.weir.lab.alternatives;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import dev.weir.query.JsonDecoder;
import dev.weir.query.json.FieldReader;
import dev.weir.query.json.MemberNameSearch;
import dev.weir.query.json.VectorApiSwitch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times each way of reading the pacing job's fields. The designs take turns in one JVM, so that a
 * noisy machine slows them all alike, and every pass must find the events' true total cost.
 */
@Command(name = "peek", description = "Compare ways to peek at and decode an event, in CPU time.")
public final class PeekBench implements Runnable {

  private static final int EVENTS = 20_000;
  private static final int BATCH_EVENTS = 500;
  private static final int COST = 3;

  @Option(names = "--shape", description = "${COMPLETION-CANDIDATES}. Default: reference.")
  PeekBenchEvents.Shape shape = PeekBenchEvents.Shape.REFERENCE;

  @Option(names = "--rounds", description = "Timed passes, after as many to warm up. Default: 100.")
  int rounds = 100;

  /** Reads one event, and returns its cost. */
  interface Design {
    long cost(byte[] buffer, int start, int end);
  }

  @Override
  public void run() {
    PeekBenchEvents events = PeekBenchEvents.generate(shape, EVENTS, 1);
    Map<String, Design> designs = new Designs().all();
    Map<String, double[]> timesNs = new LinkedHashMap<>();
    designs.keySet().forEach(name -> timesNs.put(name, new double[rounds]));
    for (int round = 0; round < 2 * rounds; round++) {
      int slot = round % rounds; // The second half overwrites the warm-up.
      designs.forEach((name, design) -> timesNs.get(name)[slot] = nsPerEvent(design, events));
    }
    System.out.printf(
        "%s events of %d bytes; ns per event, median (10th-90th percentile)%n",
        shape, events.buffer().length / EVENTS);
    timesNs.forEach(
        (name, times) -> {
          Arrays.sort(times);
          System.out.printf(
              Locale.ROOT,
              "%-20s %6.1f (%.1f-%.1f)%n",
              name,
              times[rounds / 2],
              times[rounds / 10],
              times[rounds * 9 / 10]);
        });
  }

  static double nsPerEvent(Design design, PeekBenchEvents events) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    int[] starts = events.starts();
    byte[] batch = new byte[BATCH_EVENTS * 1000];
    long total = 0;
    long elapsedNs = 0;
    for (int first = 0; first < events.count(); first += BATCH_EVENTS) {
      int last = Math.min(first + BATCH_EVENTS, events.count());
      int base = starts[first];
      // A reader has just decompressed its batch, so it finds the events in cache.
      System.arraycopy(events.buffer(), base, batch, 0, starts[last] - base);
      long beforeNs = threads.getCurrentThreadCpuTime();
      for (int i = first; i < last; i++) {
        total += design.cost(batch, starts[i] - base, starts[i + 1] - base);
      }
      elapsedNs += threads.getCurrentThreadCpuTime() - beforeNs;
    }
    if (total != events.totalCost()) {
      throw new IllegalStateException("found a cost of " + total + ", not " + events.totalCost());
    }
    return (double) elapsedNs / events.count();
  }

  /** The contestants. Those named "sizes" read only the cost, and the others all four fields. */
  static final class Designs {

    private final Job job = JobFile.parse(JobFile.defaultText());
    private final List<String> names = job.fields().stream().map(Field::name).toList();
    private final JsonDecoder decoder = new JsonDecoder(job);
    private final Event event = new Event(names.size());
    private final FieldReader[] readers = new FieldReader[names.size()];
    private final MemberNameSearch costSearch = new MemberNameSearch(List.of(names.get(COST)));
    private final WordScanPeek wordScan = new WordScanPeek(names.get(COST));
    private final StructureWalkPeek costSkim = new StructureWalkPeek(List.of(names.get(COST)));
    private final StructureWalkPeek walkPeek = new StructureWalkPeek(names);
    private final JsonFactory jackson = new JsonFactory();

    Designs() {
      Arrays.setAll(readers, field -> new FieldReader(field, job.fields().get(field)));
    }

    Map<String, Design> all() {
      Map<String, Design> designs = new LinkedHashMap<>();
      if (VectorApiSwitch.areAvailable()) {
        designs.put("sizes: vectors", this::sizesByVectors);
      }
      designs.put("sizes: name search", this::sizesByNameSearch);
      designs.put("sizes: word scan", this::sizesByWordScan);
      designs.put("sizes: skim", this::sizesBySkim);
      designs.put("peek: name search", this::peekByNameSearch);
      designs.put("peek: skim", this::peekBySkim);
      designs.put("decode: Weir", this::decode);
      designs.put("decode: Jackson", this::decodeByJackson);
      return designs;
    }

    private long sizesByNameSearch(byte[] buffer, int start, int end) {
      costSearch.searchByProbes(buffer, start, end);
      return cost(buffer, costSearch.valueStart(0), end);
    }

    private long sizesByVectors(byte[] buffer, int start, int end) {
      return costSearch.searchByVectors(buffer, start, end)
          ? cost(buffer, costSearch.valueStart(0), end)
          : sizesByNameSearch(buffer, start, end);
    }

    private long sizesByWordScan(byte[] buffer, int start, int end) {
      int at = wordScan.valueStart(buffer, start, end);
      return at == WordScanPeek.UNSURE ? sizesBySkim(buffer, start, end) : cost(buffer, at, end);
    }

    private long sizesBySkim(byte[] buffer, int start, int end) {
      return costSkim.search(buffer, start, end) ? cost(buffer, costSkim.valueStart(0), end) : -1;
    }

    private long cost(byte[] buffer, int at, int end) {
      return readers[COST].readJson(buffer, at, end, event) ? event.number(COST) : -1;
    }

    private long peekByNameSearch(byte[] buffer, int start, int end) {
      return decoder.peek(buffer, start, end - start, event) ? event.number(COST) : -1;
    }

    private long peekBySkim(byte[] buffer, int start, int end) {
      boolean found = walkPeek.search(buffer, start, end);
      for (int field = 0; found && field < readers.length; field++) {
        found = readers[field].readJson(buffer, walkPeek.valueStart(field), end, event);
      }
      return found ? event.number(COST) : -1;
    }

    private long decode(byte[] buffer, int start, int end) {
      return decoder.decode(buffer, start, end - start, event) == null ? event.number(COST) : -1;
    }

    private long decodeByJackson(byte[] buffer, int start, int end) {
      long cost = -1;
      try (JsonParser parser = jackson.createParser(buffer, start, end - start)) {
        parser.nextToken();
        for (String name; (name = parser.nextFieldName()) != null; ) {
          parser.nextToken();
          switch (name) {
            case "cost_micros" -> cost = parser.getLongValue();
            case "type", "campaign_id", "region" -> parser.getText();
            default -> parser.skipChildren();
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return cost;
    }
  }
}
