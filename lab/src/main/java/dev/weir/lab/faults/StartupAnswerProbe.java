package dev.weir.lab.faults;

import dev.weir.core.job.Job;
import dev.weir.lab.faults.judge.FaultRunObservations.FirstAnswer;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.Wait;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Pesters a node that is starting for the latest window, to catch it answering too soon. */
final class StartupAnswerProbe {

  private static final Pattern ANSWER =
      Pattern.compile("\\AHTTP/1.. 200 .*?\"window_end\":(\\d+)", Pattern.DOTALL);

  private final TestCluster cluster;
  private final ResultsTopicObserver client;
  private final String path;
  private final List<FirstAnswer> answers = new CopyOnWriteArrayList<>();

  StartupAnswerProbe(TestCluster cluster, ResultsTopicObserver client, Job job) {
    this.cluster = cluster;
    this.client = client;
    path = "/api/queries/" + job.queries().get(0).name() + "/latest";
  }

  /** Call as soon as the process has been started. */
  void await(FaultableHost node) {
    long knownEndMs = client.latestEndMs();
    Matcher answer = ANSWER.matcher("");
    boolean answered =
        Wait.until(
            FaultInjector.RECOVERY_PATIENCE,
            () -> answer.reset(cluster.httpGet(node, path, "")).find());
    answers.add(
        new FirstAnswer(node.name(), knownEndMs, answered ? Long.parseLong(answer.group(1)) : -1));
  }

  List<FirstAnswer> all() {
    return List.copyOf(answers);
  }
}
