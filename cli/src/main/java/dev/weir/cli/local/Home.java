package dev.weir.cli.local;

import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The built tree that this process runs from, and the commands that start its programs. */
public final class Home {

  private Home() {}

  /** The folder of the launcher, which names it. Tests run in a folder beneath it. */
  public static Path path() {
    Path start = Path.of(System.getProperty("weir.home", "")).toAbsolutePath();
    for (Path folder = start; folder != null; folder = folder.getParent()) {
      if (Files.isRegularFile(folder.resolve("weir"))) {
        return folder;
      }
    }
    throw new SetupException("Cannot find Weir's folder. Start this through ./weir.");
  }

  /** The command {@code ./weir ARGUMENTS}. */
  public static List<String> weir(Object... arguments) {
    List<String> command = new ArrayList<>(List.of(path().resolve("weir").toString()));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return command;
  }

  /** The command that runs a class of Kafka's, with nothing of Weir's on its classpath. */
  static List<String> kafka(List<String> jvmFlags, String mainClass, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("-Dsun.misc.unsafe.memory.access=allow");
    command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
    command.add("-Dorg.slf4j.simpleLogger.showDateTime=true");
    command.add("-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS");
    command.addAll(jvmFlags);
    command.addAll(List.of("-cp", kafkaClasspath(), mainClass));
    command.addAll(List.of(arguments));
    return command;
  }

  private static String kafkaClasspath() {
    Path target = path().resolve("broker/target");
    try {
      return Files.readString(target.resolve("classpath"))
          .replace("@LIB@", target.resolve("lib").toString());
    } catch (IOException e) {
      throw new SetupException("Kafka's jars are missing. Run: mvn package -pl broker", e);
    }
  }
}
