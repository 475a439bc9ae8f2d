package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.engine.block.ResultBlock;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlocksIT {
  @TempDir private Path folder;

  @Test
  void byDefaultEveryRowIsAJsonRecordAndIsInABlock() throws Exception {
    try (Site site = new Site(folder)) {
      run(site);

      var rows =
          records(site).stream().filter(each -> !RecordKind.WINDOW.isOf(each.value())).toList();

      assertThat(
              rows.stream()
                  .flatMap(each -> ResultBlock.in(each).stream())
                  .flatMap(block -> block.jsonRows().stream()))
          .hasSizeGreaterThan(50)
          .containsExactlyElementsOf(rows.stream().map(ConsumerRecord::value).toList());
    }
  }

  @Test
  void withBlocksAloneEveryCommandStillGivesRows() throws Exception {
    try (Site site =
        new Site(
            folder,
            "30s",
            JobFile.defaultText() + "\nresults: blocks\nresults_codec: gzip\nshards: 2\n")) {
      run(site);
      List<String> rows = texts(site, site.topics().results());
      String aRow =
          rows.stream().filter(row -> row.contains("\"group\"")).findFirst().orElseThrow();
      int windows = site.awaitWindows(any -> true).size();

      assertThat(records(site))
          .extracting(ConsumerRecord::value)
          .anyMatch(BlockHeader::standsForRows)
          .allMatch(value -> BlockHeader.standsForRows(value) || RecordKind.WINDOW.isOf(value));
      assertThat(site.run("tail", "--from-start", "--rows", "--json", "--windows", windows))
          .contains(aRow);
      site.verify();
      site.run("replay", "--into", site.input() + "_again");
      assertThat(texts(site, site.input() + "_again")).isEqualTo(rows);
      ExportIT.export(site);
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(ExportIT.rows(site))
                      .extracting(row -> row.get("id"))
                      .doesNotHaveDuplicates()
                      .hasSameSizeAs(site.resultsAndMarks(site.topics().results())));
    }
  }

  private static void run(Site site) throws Exception {
    site.createInput(2, "LogAppendTime");
    ChildProcess node = site.startNode("--exact");
    site.awaitWindows(windows -> !windows.isEmpty());
    Site.succeed(
        site.start(
            "generate",
            "--topic=" + site.input(),
            "--scenario=steady",
            "--rate=2000",
            "--duration=3",
            "--max-lag=60"));
    site.awaitWindowsPast(System.currentTimeMillis());
    node.stop(Duration.ofSeconds(30));
  }

  private static List<String> texts(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).sorted().toList();
  }

  /** Without the late marks that a stalled machine earns, which are no part of a result. */
  private static List<ConsumerRecord<byte[], byte[]>> records(Site site) {
    List<ConsumerRecord<byte[], byte[]>> all = new ArrayList<>();
    new PartitionTail(
            PartitionTail.readersOf(site.kafka()),
            new TopicPartition(site.topics().results(), 0),
            0)
        .read(IsolationLevel.READ_COMMITTED, record -> !all.add(record));
    all.removeIf(record -> RecordKind.LATE.isOf(record.value()));
    all.sort(Comparator.comparingLong(ConsumerRecord::offset));
    return all;
  }
}
