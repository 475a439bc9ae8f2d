package dev.weir.lab.faults.rig;

import dev.weir.cli.local.ChildProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One host's network namespace, and the cable from it to the harness's own, which routes between
 * hosts. Packets are dropped in that router, so neither end is told. Every namespace is anonymous
 * and ends with its processes: nothing of the machine's network is changed or reachable.
 */
public final class NetworkLink implements AutoCloseable {

  private static final Pattern DROPPED = Pattern.compile("counter packets (\\d+)");
  private static final Pattern DELAYED = Pattern.compile("overlimits (\\d+)");

  private static final Pattern DISCARDED = Pattern.compile("dropped (\\d+)");

  /** The bytes that have crossed the cable each way, as the host sees it. */
  public record Bytes(long sent, long received) {}

  private final int number;
  private final String device;
  private final ChildProcess holder;

  NetworkLink(int number, Path logFile) {
    this.number = number;
    device = "host" + number;
    String up = "namespace " + number + " is up";
    holder =
        ChildProcess.start(
            List.of("unshare", "--net", "sh", "-c", "echo $0; exec sleep infinity", up), logFile);
    if (!Wait.until(Duration.ofSeconds(30), () -> holder.output().contains(up))) {
      throw new IllegalStateException("Cannot make a network namespace: " + holder.lastLines(3));
    }
    Shell.run(
        """
        ip link add $1 type veth peer name eth0 netns $2
        ip address add $3.1/24 dev $1
        ip link set $1 up
        nsenter -t $2 -n sh -ec "ip link set lo up; ip address add $3.2/24 dev eth0
          ip link set eth0 up; ip route add default via $3.1"
        """,
        device,
        holder.pid(),
        subnet());
  }

  /** Whether this process may make namespaces and filter their packets. */
  public static boolean isPossible() {
    return Shell.succeeds(
        "command -v tc nsenter; unshare --net sh -c 'nft add table t && ip link add type veth'");
  }

  /** Whether it may make namespaces and do all but {@link #drop}, which alone needs nftables. */
  public static boolean canShape() {
    return Shell.succeeds(
        "command -v nsenter; unshare --net sh -ec 'ip link add name v type veth"
            + " && tc qdisc add dev v root tbf rate 1mbit burst 72k latency 1ms'");
  }

  /** Makes this process's namespace the router, provided that it is a new and empty one. */
  static void becomeRouter() {
    Shell.run(
        """
        [ -z "$(ip -o address)" ] || { echo 'this network namespace is in use'; exit 1; }
        ip link set lo up
        echo 1 >/proc/sys/net/ipv4/ip_forward
        """);
  }

  String address() {
    return subnet() + ".2";
  }

  private String subnet() {
    return "10.201." + number;
  }

  /** The words that run a command behind this link. */
  public List<String> prefix() {
    return List.of("nsenter", "-t", Long.toString(holder.pid()), "-n");
  }

  /** An nftables match for what the host sends. */
  public String outward() {
    return "ip saddr " + address();
  }

  /** An nftables match for what the host is sent. */
  public String inward() {
    return "ip daddr " + address();
  }

  /** Drops the packets that meet any of the matches for a time, and says how many there were. */
  public long drop(List<String> matches, long holdMs) {
    StringBuilder rules = new StringBuilder("add table ip " + device + "\n");
    for (String hook : List.of("prerouting", "output")) {
      rules.append(
          "add chain ip %s %s { type filter hook %s priority 0; }%n".formatted(device, hook, hook));
      for (String match : matches) {
        rules.append("add rule ip %s %s %s counter drop%n".formatted(device, hook, match));
      }
    }
    Shell.run("echo \"$1\" | nft -f -", rules);
    Wait.millis(holdMs);
    return sum(DROPPED, Shell.run("nft list table ip $1; nft delete table ip $1", device));
  }

  /**
   * Delays what the host is sent, by a narrow link with a long queue, since not every kernel has
   * netem. Says how many times a packet had to wait.
   */
  public long throttle(int megabits, int queueMs, long holdMs) {
    Shell.run(
        "tc qdisc add dev $1 root tbf rate $2mbit burst 72k latency $3ms",
        device,
        megabits,
        queueMs);
    Wait.millis(holdMs);
    return sum(DELAYED, Shell.run("tc -s qdisc show dev $1; tc qdisc del dev $1 root", device));
  }

  /** The same for what the host sends. */
  public long throttleOutput(int megabits, int queueMs, long holdMs) {
    Shell.run(
        "nsenter -t $1 -n tc qdisc add dev eth0 root tbf rate $2mbit burst 512k latency $3ms",
        holder.pid(),
        megabits,
        queueMs);
    Wait.millis(holdMs);
    String undo = "nsenter -t $1 -n sh -ec 'tc -s qdisc show dev eth0; tc qdisc del dev eth0 root'";
    return sum(DELAYED, Shell.run(undo, holder.pid()));
  }

  /**
   * Lets nothing pass between this host and the others for a time, and says how many packets were
   * lost. The router forwards nothing that the host sends, and has no room to queue anything for
   * it.
   */
  public long cutOff(long holdMs) {
    String forwarding = "/proc/sys/net/ipv4/conf/" + device + "/forwarding";
    Shell.run("echo 0 >$1; tc qdisc add dev $2 root pfifo limit 0", forwarding, device);
    long sentBefore = counters()[1];
    Wait.millis(holdMs);
    long unforwarded = counters()[1] - sentBefore;
    String undo = "tc -s qdisc show dev $2; tc qdisc del dev $2 root; echo 1 >$1";
    return unforwarded + sum(DISCARDED, Shell.run(undo, forwarding, device));
  }

  public Bytes bytes() {
    long[] counters = counters();
    return new Bytes(counters[0], counters[8]);
  }

  /** The router's end of the cable: bytes and packets received, six more, and then bytes sent. */
  private long[] counters() {
    String line = Shell.run("sed -n \"s/^ *$1://p\" /proc/net/dev", device);
    return Stream.of(line.strip().split(" +")).mapToLong(Long::parseLong).toArray();
  }

  private static long sum(Pattern figure, String text) {
    return figure
        .matcher(text)
        .results()
        .mapToLong((MatchResult found) -> Long.parseLong(found.group(1)))
        .sum();
  }

  @Override
  public void close() {
    holder.kill();
  }
}
