package dev.weir.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.config.types.Password;

/** Says why a Kafka client could not be made. Kafka wraps the reason in several exceptions. */
final class ClientFault {
  private static final int MOST_CAUSES = 10;
  private static final String JAAS = "sasl.jaas.config";
  private static final String HIDDEN = "[hidden]";

  private static final Pattern WRAPPER = Pattern.compile("Failed to (create new|construct) .*");
  private static final Pattern SECRET_SETTING =
      Pattern.compile("(?i).*(password|secret|passphrase|\\.key|user\\.info)");

  /** Kafka's parser of a JAAS line quotes the word at which it fails, which may be a password's. */
  private static final Pattern JAAS_SYNTAX =
      Pattern.compile(
          "Value not specified for key .*|Invalid login module control flag .*"
              + "|.*JAAS config entry not terminated.*");

  private static final Pattern JAAS_SECRET =
      Pattern.compile(
          "(?i)(?:password|secret|token|key)\\s*=\\s*(?:\"(.+?)(?<!\\\\)\"|'(.+?)'|([^\\s;]+))");

  private ClientFault() {}

  /** The messages of its causes, outermost first, without the secrets among the user's settings. */
  static String describe(Throwable failure, Map<String, ?> settings) {
    List<String> reasons = new ArrayList<>();
    Stream.iterate(failure, each -> each != null, Throwable::getCause)
        .limit(MOST_CAUSES)
        .filter(each -> !each.toString().endsWith(": " + each.getCause()))
        .map(ClientFault::reasonOf)
        .filter(reason -> !WRAPPER.matcher(reason).matches())
        .forEach(
            reason -> {
              if (reasons.stream().noneMatch(earlier -> earlier.contains(reason))) {
                reasons.add(reason);
              }
            });
    String text = reasons.isEmpty() ? reasonOf(failure) : String.join(": ", reasons);
    for (String secret : secretsIn(settings)) {
      text = text.replaceAll("(?<![\\w.])" + Pattern.quote(secret) + "(?!\\w)", HIDDEN);
    }
    return text;
  }

  /** The JDK's message is often only the name of a class, a file or a host. */
  private static String reasonOf(Throwable cause) {
    String message = cause.getMessage() == null ? "" : cause.getMessage().strip();
    if (JAAS_SYNTAX.matcher(message).matches()) {
      return "write "
          + JAAS
          + " like MODULE required NAME=\"VALUE\"; with its quotes and semicolon";
    }
    return message.contains(" ")
        ? message.replaceFirst("\\.$", "")
        : (cause.getClass().getSimpleName() + " " + message).strip();
  }

  /** The longest first, since one may hold another. */
  private static List<String> secretsIn(Map<String, ?> settings) {
    Stream<String> whole =
        settings.keySet().stream()
            .filter(name -> name.equals(JAAS) || SECRET_SETTING.matcher(name).matches())
            .map(name -> textOf(settings.get(name)).strip());
    Stream<String> inJaas =
        JAAS_SECRET.matcher(textOf(settings.get(JAAS))).results().map(ClientFault::valueOf);
    return Stream.concat(whole, inJaas)
        .filter(secret -> !secret.isEmpty())
        .sorted(Comparator.comparingInt(String::length).reversed())
        .toList();
  }

  private static String textOf(Object setting) {
    return setting instanceof Password parsed ? parsed.value() : Objects.toString(setting, "");
  }

  private static String valueOf(MatchResult option) {
    return option.group(option.group(1) != null ? 1 : option.group(2) != null ? 2 : 3);
  }
}
