package dev.weir.kafka.log;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Speaks Kafka's protocol on a socket, with the answers that a test gives it. */
public final class StubBroker {

  /** In place of an answer, it leaves a request unanswered and goes on to the next. */
  static final ApiMessage SILENCE = new ApiVersionsResponseData();

  private StubBroker() {}

  /**
   * Serves in the background until the socket is closed. Answers come one byte at a time, and a
   * null one ends the connection.
   */
  public static void accept(
      ServerSocket server, long msForEachByte, UnaryOperator<ApiMessage> answers) {
    inBackground(
        () -> {
          while (true) {
            Socket socket = server.accept();
            inBackground(() -> serve(socket, msForEachByte, answers));
          }
        });
  }

  private static void serve(Socket socket, long msForEachByte, UnaryOperator<ApiMessage> answers)
      throws IOException, InterruptedException {
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        RequestHeader asked = RequestHeader.parse(bytes);
        ApiMessage request = asked.apiKey().messageType.newRequest();
        request.read(new ByteBufferAccessor(bytes), asked.apiVersion());
        boolean isHandshake = asked.apiKey() == ApiKeys.API_VERSIONS;
        ApiMessage body = isHandshake ? versions() : answers.apply(request);
        if (body == null) {
          return;
        } else if (body.equals(SILENCE)) {
          continue;
        }
        byte[] answer = serialize(asked, body);
        out.writeInt(answer.length);
        for (byte next : answer) {
          Thread.sleep(isHandshake ? 0 : msForEachByte);
          out.write(next);
        }
      }
    }
  }

  private static ApiMessage versions() {
    return new ApiVersionsResponseData()
        .setApiKeys(ApiVersionsResponse.filterApis(ListenerType.BROKER, false, false));
  }

  private static byte[] serialize(RequestHeader asked, ApiMessage body) {
    var header = asked.toResponseHeader();
    return Utils.toArray(
        RequestUtils.serialize(header.data(), header.headerVersion(), body, asked.apiVersion()));
  }

  private interface SocketWork {
    void run() throws IOException, InterruptedException;
  }

  private static void inBackground(SocketWork work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException | InterruptedException closed) {
                // The test is over.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
