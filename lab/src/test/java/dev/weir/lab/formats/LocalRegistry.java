package dev.weir.lab.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Answers the questions that Weir asks of a schema registry, in Confluent's REST API. */
public final class LocalRegistry implements AutoCloseable {

  private final HttpServer server;

  /** A process remembers schemas by address, and a port may be used again. */
  private final String prefix = "/" + UUID.randomUUID();

  private final Map<String, byte[]> answers = new ConcurrentHashMap<>();
  private final AtomicInteger refusals = new AtomicInteger();
  private volatile int failure;

  public LocalRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  public String address() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + prefix;
  }

  /** Registers a schema, which refers to the first version of some subjects under their names. */
  public void register(int id, String type, String schema, String... subjects) {
    var references =
        List.of(subjects).stream().map(s -> Map.of("name", s, "subject", s, "version", 1)).toList();
    Map<String, Object> answer =
        type.equals("AVRO")
            ? Map.of("schema", schema, "references", references)
            : Map.of("schema", schema, "references", references, "schemaType", type);
    answers.put("/schemas/ids/" + id, JsonRecords.write(answer));
  }

  /** Gives this JSON, with single quotes for double ones, to a path and perhaps its query. */
  public void serve(String path, String json, String schema) throws IOException {
    ObjectNode answer = (ObjectNode) new ObjectMapper().readTree(json.replace('\'', '"'));
    answers.put(path, JsonRecords.write(answer.put("schema", schema)));
  }

  /** Gives a list of names to a path and perhaps its query. */
  public void list(String path, String... names) {
    answers.put(path, JsonRecords.write(names));
  }

  public void forget(int id) {
    answers.remove("/schemas/ids/" + id);
  }

  public void registerSubject(String subject, String schema) {
    answers.put(
        "/subjects/" + subject + "/versions/1", JsonRecords.write(Map.of("schema", schema)));
  }

  /** Makes it give this status to everything, as a proxy might. Zero ends that. */
  public void failWith(int status) {
    failure = status;
  }

  public int refusals() {
    return refusals.get();
  }

  /** An event in Confluent's wire format. */
  public static byte[] framed(int id, byte[] event) {
    return ByteBuffer.allocate(5 + event.length).put((byte) 0).putInt(id).put(event).array();
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath().substring(prefix.length());
    byte[] body =
        answers.getOrDefault(path + "?" + exchange.getRequestURI().getQuery(), answers.get(path));
    int status = failure;
    if (status != 0) {
      refusals.incrementAndGet();
      body = "<html>No upstream</html>".getBytes(UTF_8);
    } else if (body == null) {
      status = 404;
      body = "{\"error_code\":40403,\"message\":\"Schema not found\"}".getBytes(UTF_8);
    }
    exchange.getResponseHeaders().add("Connection", "close");
    exchange.sendResponseHeaders(status == 0 ? 200 : status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
