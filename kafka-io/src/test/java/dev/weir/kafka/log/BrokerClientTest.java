package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.KafkaSettings;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a broker that knows nothing, and is slow to say so. */
@Timeout(120)
class BrokerClientTest {

  @Test
  void anAnswerIsAwaitedForAsLongAsItsBytesKeepComing() throws IOException {
    assertThat(isAnswered(100)).isTrue();
  }

  @Test
  void aConnectionThatFallsSilentFailsItsRequest() throws IOException {
    assertThat(isAnswered(60_000)).isFalse();
  }

  /** The answer has some 70 bytes, which come one at a time. */
  private static boolean isAnswered(long msForEachByte) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Node broker = new Node(1, server.getInetAddress().getHostAddress(), server.getLocalPort());
      inBackground(
          () -> {
            while (true) {
              Socket socket = server.accept();
              inBackground(() -> serve(socket, msForEachByte));
            }
          });
      var kafka = new KafkaSettings(KafkaInternalRules.address(broker), Map.of());
      try (BrokerClient client = new BrokerClient(kafka, "events")) {
        List<Boolean> answers = new ArrayList<>();
        client.ping(broker, answers::add);
        while (answers.isEmpty()) {
          client.poll(50);
        }
        return answers.get(0);
      }
    }
  }

  private static void serve(Socket socket, long msForEachByte)
      throws IOException, InterruptedException {
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        RequestHeader asked = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
        boolean isHandshake = asked.apiKey() == ApiKeys.API_VERSIONS;
        byte[] answer = answer(asked, isHandshake);
        out.writeInt(answer.length);
        for (byte next : answer) {
          Thread.sleep(isHandshake ? 0 : msForEachByte);
          out.write(next);
        }
      }
    }
  }

  private static byte[] answer(RequestHeader asked, boolean isHandshake) {
    ApiMessage body =
        isHandshake
            ? new ApiVersionsResponseData()
                .setApiKeys(ApiVersionsResponse.filterApis(ListenerType.BROKER, false, false))
            : new MetadataResponseData().setClusterId("c".repeat(50));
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
