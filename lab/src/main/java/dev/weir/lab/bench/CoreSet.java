package dev.weir.lab.bench;

import static java.util.stream.Collectors.joining;

import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A set of cores that processes can be pinned to. */
public record CoreSet(List<Integer> ids) {

  /** The cores that this process may run on, so that {@code taskset} confines a whole benchmark. */
  public static CoreSet allowed() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("Cpus_allowed_list:"))
          .map(line -> parse(line.substring(line.indexOf(':') + 1).strip()))
          .findFirst()
          .orElseThrow(IOException::new);
    } catch (IOException e) {
      throw new SetupException("The benchmark needs Linux, for /proc and taskset.", e);
    }
  }

  /** Reads a list such as {@code 0-3,8}. */
  public static CoreSet parse(String list) {
    return new CoreSet(
        Arrays.stream(list.split(","))
            .map(range -> range.split("-", -1))
            .flatMapToInt(
                ends ->
                    IntStream.rangeClosed(
                        Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
            .boxed()
            .toList());
  }

  public int count() {
    return ids.size();
  }

  public CoreSet first(int count) {
    return new CoreSet(ids.subList(0, count));
  }

  public CoreSet skip(int count) {
    return new CoreSet(ids.subList(count, ids.size()));
  }

  /** The command, confined to these cores. Its process id stays the same. */
  public List<String> pin(List<String> command) {
    List<String> pinned = new ArrayList<>(List.of("taskset", "-c", toString()));
    pinned.addAll(command);
    return pinned;
  }

  /** Moves every thread of a running process here, again if one ended or began meanwhile. */
  public void confine(long pid) throws IOException, InterruptedException {
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", toString(), "" + pid)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    for (int passes = 0; passes < 2 && ProcessHandle.of(pid).isPresent(); ) {
      passes += taskset.start().waitFor() == 0 ? 1 : 0;
    }
  }

  @Override
  public String toString() {
    return ids.stream().map(String::valueOf).collect(joining(","));
  }
}
