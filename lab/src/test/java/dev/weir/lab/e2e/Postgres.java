package dev.weir.lab.e2e;

import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A PostgreSQL server of a test's own, with the user {@code weir}. Its programs are on the PATH.
 */
final class Postgres implements AutoCloseable {

  private final int port = FreePorts.free();
  private final Path folder;
  private ChildProcess server;
  private int commands;

  /** Opens the folder to everyone, since the server refuses to run as root. */
  Postgres(Path folder) throws IOException {
    this.folder = folder;
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    Site.succeed(run("initdb", "-D", folder + "/pg", "-U", "weir", "-A", "trust", "-E", "UTF8"));
    start();
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  void start() {
    server = run("postgres", "-D", folder + "/pg", "-p", "" + port, "-k", "", "-h", "127.0.0.1");
    await().atMost(Site.PATIENCE).until(() -> psql("SELECT 1").awaitExit(Site.PATIENCE) == 0);
  }

  /** Stops it with no checkpoint, so that it must recover from its log. */
  void crash() {
    server.signal("QUIT");
    server.awaitExit(Site.PATIENCE);
  }

  /** The rows, with {@code |} between columns and nothing for a null. */
  List<String> sql(String statements) {
    return Site.succeed(psql(statements)).lines().toList();
  }

  private ChildProcess psql(String statements) {
    return run(
        "psql", "-qAtX", "postgresql://weir@127.0.0.1:" + port + "/postgres", "-c", statements);
  }

  private ChildProcess run(String... command) {
    List<String> all = new ArrayList<>(List.of("env", "-C", folder.toString()));
    if (System.getProperty("user.name").equals("root")) {
      all.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    all.addAll(List.of(command));
    Path log = folder.resolve("pg-" + commands++ + ".log");
    return ChildProcess.start(all, Map.of("LC_ALL", "C", "HOME", folder.toString()), log);
  }

  @Override
  public void close() {
    crash();
  }
}
