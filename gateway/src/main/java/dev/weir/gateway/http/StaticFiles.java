package dev.weir.gateway.http;

import dev.weir.gateway.limit.ChunkedBody;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files that anyone may fetch: the dashboard and the API's description. None holds data. */
final class StaticFiles {

  private static final Pattern FILE =
      Pattern.compile("/([A-Za-z][A-Za-z-]*(?:\\.[a-z]+){0,3})\\.(\\w+)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html;charset=utf-8",
          "css", "text/css;charset=utf-8",
          "js", "text/javascript;charset=utf-8",
          "svg", "image/svg+xml",
          "json", ChunkedBody.JSON);

  /** Holds only files that exist, so it stays small. */
  private static final Map<String, Reply> FOUND = new ConcurrentHashMap<>();

  private StaticFiles() {}

  static Optional<Reply> find(String path) {
    return Optional.ofNullable(FOUND.computeIfAbsent(path, any -> read(path).orElse(null)));
  }

  private static Optional<Reply> read(String path) {
    Matcher file = FILE.matcher(path.equals("/") ? "/index.html" : path);
    if (!file.matches() || !TYPES.containsKey(file.group(2))) {
      return Optional.empty();
    }
    try {
      String folder = path.startsWith("/uPlot.") ? uplotFolder() : "/dev/weir/gateway/web";
      try (InputStream in = StaticFiles.class.getResourceAsStream(folder + file.group())) {
        return in == null
            ? Optional.empty()
            : Optional.of(Reply.of(TYPES.get(file.group(2)), in.readAllBytes()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String uplotFolder() throws IOException {
    Properties webJar = new Properties();
    try (InputStream in =
        StaticFiles.class.getResourceAsStream(
            "/META-INF/maven/org.webjars.npm/uplot/pom.properties")) {
      webJar.load(in);
    }
    return "/META-INF/resources/webjars/uplot/" + webJar.getProperty("version") + "/dist";
  }
}
