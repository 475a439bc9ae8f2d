package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BestEffortSenderTest {

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTopicThatIsGoneHoldsUpNoCallerAndWhatWaitedIsSentOnceItIsBack() throws Exception {
    CompletableFuture<RecordMetadata> topicIsBack = new CompletableFuture<>();
    BlockingQueue<Integer> sent = new LinkedBlockingQueue<>();
    var producer =
        new MockProducer<byte[], byte[]>() {
          @Override
          public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
            topicIsBack.join();
            sent.add(record.value().length);
            return topicIsBack;
          }
        };
    BestEffortSender sender = new BestEffortSender(producer, "letters");

    for (int length = 0; length < 1000; length++) {
      sender.offer(new ProducerRecord<>("gone", new byte[length]));
    }
    topicIsBack.complete(null);

    assertThat(sent.take()).isZero();
    assertThat(sent.take()).isOne();
  }
}
