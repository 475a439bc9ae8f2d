package dev.weir.cli;

import dev.weir.engine.status.NodeNote;
import java.io.PrintStream;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Standard error, which also passes on each warning and error that is logged. The logger has no
 * listeners, but prints each message with one call.
 */
final class WarningTeeStream extends PrintStream {

  private static final Pattern LINE = Pattern.compile("\\b(WARN|ERROR) \\S+ - (.*)");

  private final BiConsumer<NodeNote.Kind, String> listener;

  WarningTeeStream(PrintStream log, BiConsumer<NodeNote.Kind, String> listener) {
    super(log, true);
    this.listener = listener;
  }

  @Override
  public void println(String line) {
    super.println(line);
    Matcher message = LINE.matcher(String.valueOf(line));
    if (message.find()) {
      listener.accept(NodeNote.Kind.valueOf(message.group(1)), message.group(2));
    }
  }
}
