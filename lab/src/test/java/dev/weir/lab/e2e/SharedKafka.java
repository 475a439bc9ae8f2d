package dev.weir.lab.e2e;

import dev.weir.cli.local.BrokerProcess.Address;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.CleanupOnExit;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One broker for all the tests in this JVM, which it dies with. Beside its plain listener it has
 * one that demands TLS and SASL.
 */
public final class SharedKafka {

  static final String PASSWORD = "correct-horse-battery";

  private static final String LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule";
  static final String STORE_PASSWORD = "store-secret";
  private static final Path FOLDER = temporaryFolder();
  private static final Path KEYSTORE = selfSignedKeystore("broker");
  private static final String SECURE = "127.0.0.1:" + FreePorts.free();
  private static final LocalKafka KAFKA =
      LocalKafka.in(FOLDER).heap("512m").configure(SharedKafka::addSecureListener).start();

  private SharedKafka() {}

  public static LocalKafka get() {
    return KAFKA;
  }

  static String secureBootstrap() {
    return SECURE;
  }

  /** What a user would put in {@code --kafka-config} to reach the secure listener. */
  static String clientProperties(String password) {
    return """
        security.protocol=SASL_SSL
        ssl.truststore.location=%s
        ssl.truststore.password=%s
        sasl.mechanism=PLAIN
        sasl.jaas.config=%s required username="weir" password="%s";
        """
        .formatted(KEYSTORE, STORE_PASSWORD, LOGIN, password);
  }

  private static void addSecureListener(Address address, Map<String, String> settings) {
    for (String key : List.of("listeners", "advertised.listeners")) {
      settings.merge(key, ",SASL_SSL://" + SECURE, String::concat);
    }
    settings.put("ssl.keystore.location", KEYSTORE.toString());
    settings.put("ssl.keystore.password", STORE_PASSWORD);
    settings.put("sasl.enabled.mechanisms", "PLAIN");
    settings.put(
        "listener.name.sasl_ssl.plain.sasl.jaas.config",
        "%s required user_weir=\"%s\";".formatted(LOGIN, PASSWORD));
  }

  static Path selfSignedKeystore(String name) {
    Path keystore = FOLDER.resolve(name + ".p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String options =
        "-genkeypair -keyalg EC -dname CN=broker -ext san=ip:127.0.0.1 -storepass "
            + STORE_PASSWORD;
    List<String> command =
        Stream.of(
                Stream.of(keytool),
                Stream.of(options.split(" ", -1)),
                Stream.of("-keystore", keystore.toString()))
            .flatMap(words -> words)
            .toList();
    ChildProcess child = ChildProcess.start(command, FOLDER.resolve("keytool.log"));
    if (child.awaitExit(Site.PATIENCE) != 0) {
      throw new IllegalStateException(child.output());
    }
    return keystore;
  }

  private static Path temporaryFolder() {
    try {
      Path folder = Files.createTempDirectory("weir-kafka");
      CleanupOnExit.toDelete(folder);
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
