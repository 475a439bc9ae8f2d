package dev.weir.lab.sim;

import dev.weir.lab.Lab;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** What {@code ./weir simulate} printed for some arguments, and how it exited. */
record StudyRun(String arguments, int exit, String output) {

  static StudyRun of(String arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exit =
        Lab.commandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(("simulate " + arguments).split(" ", -1));
    return new StudyRun(arguments, exit, output.toString());
  }

  List<String> linesThatBegin(String prefix) {
    return output.lines().filter(line -> line.startsWith(prefix)).toList();
  }

  @Override
  public String toString() {
    return "./weir simulate %s%n%s".formatted(arguments, output);
  }
}
