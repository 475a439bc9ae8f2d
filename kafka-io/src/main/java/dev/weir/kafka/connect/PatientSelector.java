package dev.weir.kafka.connect;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;

/**
 * Stands between Kafka's network client and its sockets, so that a connection may take long to set
 * up although the client's timeouts are short.
 *
 * <p>A client cannot tell a frozen broker from one that is slow to accept it. With long timeouts it
 * waits for the first and asks no other. With short ones it never reaches the second, whose ration
 * of connections goes on abandoned ones. Here the client gives up early and turns to other brokers,
 * but the handshake goes on, and its next attempt at that address takes it over. A connection to a
 * bootstrap address is taken over likewise, which halves the connections of most clients. See
 * journal/experiments/reading/slow-connections.md.
 *
 * <p>The client knows a connection by a node's id, and the sockets by a channel's. It is used as a
 * {@link Selector} is: by one thread at a time, but for {@link #wakeup}.
 */
public final class PatientSelector implements Selectable {
  /**
   * From a connection's start to its first answer. A broker's full queue lasts 13 s at 4 a second.
   */
  static final long HANDSHAKE_MS = 20_000;

  private static final long TURN_CHECK_MS = 20;

  private static final class Link {
    final InetSocketAddress address;
    final Handshakes handshakes;
    final BrokerPresence broker;
    final String channel;

    /** Null while the client has given it up. */
    String node;

    int sendBufferBytes;
    int receiveBufferBytes;
    boolean hasBegun;
    long beganMs;
    boolean isEstablished;
    boolean isAnnounced;
    boolean isAdmitted;
    boolean hasAnswered;
    int owedAnswers;

    /** Those of the owed answers that are to requests of an attempt that was given up. */
    int unwantedAnswers;

    /** When it last brought a byte, or began to owe an answer. */
    long heardMs;

    /** What has come of an answer that is not yet whole. */
    int unfinishedBytes;

    Link(InetSocketAddress address, String channel) {
      this.address = address;
      this.channel = channel;
      handshakes = Handshakes.with(address);
      broker = BrokerPresence.at(address);
    }

    void heard(long nowMs) {
      heardMs = nowMs;
      broker.heard(nowMs);
    }

    /** Whether the client waits for it. A handshake has a patience of its own. */
    boolean isAwaited() {
      return node != null && hasAnswered && owedAnswers > unwantedAnswers;
    }

    SlowRequests.Waiting waiting(long nowMs) {
      long silentMs = nowMs - Math.max(heardMs, broker.heardMs());
      return new SlowRequests.Waiting(node, nowMs - heardMs, silentMs);
    }
  }

  private final Selector sockets;
  private final Time time;
  private final Map<String, Link> byChannel = new LinkedHashMap<>();
  private final Map<String, Link> byNode = new HashMap<>();

  /** Those that the client is yet to hear of, or that are yet to answer. Usually none. */
  private final Set<Link> unsettled = new LinkedHashSet<>();

  private final Map<String, ChannelState> endedSincePoll = new HashMap<>();
  private final List<NetworkSend> sent = new ArrayList<>();
  private final List<NetworkReceive> received = new ArrayList<>();
  private final List<String> connected = new ArrayList<>();
  private final Map<String, ChannelState> disconnected = new HashMap<>();
  private ToIntFunction<String> owedBeforeAdoption;

  /** Where it goes when its client closes it; null if it is then really closed. */
  private SpareConnections home;

  private volatile BooleanSupplier admission = () -> true;
  private boolean isHoldingBack;

  /** Null if the client's own timeouts decide. */
  private volatile SlowRequests slow;

  public PatientSelector(Selector sockets, Time time) {
    this(sockets, time, null);
  }

  /** For sockets that a client's thread may already be using, given its requests in flight. */
  PatientSelector(Selector sockets, Time time, ToIntFunction<String> owedBeforeAdoption) {
    this.sockets = sockets;
    this.time = time;
    this.owedBeforeAdoption = owedBeforeAdoption;
  }

  /** Runs at the client's first call of any kind, which may be between a poll and its results. */
  private void adopt() {
    if (owedBeforeAdoption == null) {
      return;
    }
    for (KafkaChannel channel : sockets.channels()) {
      try {
        var address = ((SocketChannel) channel.selectionKey().channel()).getRemoteAddress();
        Link link = new Link((InetSocketAddress) address, channel.id());
        give(link, channel.id());
        link.hasBegun = true;
        link.beganMs = link.heardMs = time.hiResClockMs();
        link.isEstablished = link.isAnnounced = channel.isConnected();
        link.owedAnswers = owedBeforeAdoption.applyAsInt(channel.id());
      } catch (IOException closed) {
        sockets.close(channel.id());
        endedSincePoll.put(channel.id(), ChannelState.NOT_CONNECTED);
      }
    }
    owedBeforeAdoption = null;
    connected.addAll(sockets.connected());
    disconnected.putAll(sockets.disconnected());
    collectTraffic();
  }

  @Override
  public void connect(
      String node, InetSocketAddress address, int sendBufferBytes, int receiveBufferBytes) {
    close(node);
    Link link =
        byChannel.values().stream()
            .filter(other -> other.address.equals(address) && isSpare(other, node))
            .findFirst()
            .orElseGet(() -> new Link(address, unusedChannel(node)));
    if (link.node != null) {
      byNode.remove(link.node);
      endedSincePoll.put(link.node, ChannelState.EXPIRED);
    }
    link.sendBufferBytes = sendBufferBytes;
    link.receiveBufferBytes = receiveBufferBytes;
    give(link, node);
  }

  /** Ids are used again, since the sockets keep metrics for each one that they have ever seen. */
  private String unusedChannel(String node) {
    return Stream.iterate(node, id -> id + "_")
        .filter(id -> !byChannel.containsKey(id))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isSpare(Link link, String forNode) {
    return link.node == null
        || (isBootstrap(link.node)
            && !isBootstrap(forNode)
            && link.hasAnswered
            && link.owedAnswers == 0);
  }

  /** A client has no more use for these once it knows brokers by their own ids. */
  private static boolean isBootstrap(String node) {
    return node.startsWith("-");
  }

  private void give(Link link, String node) {
    link.node = node;
    link.isAnnounced = false;
    byNode.put(node, link);
    byChannel.put(link.channel, link);
    unsettled.add(link);
  }

  /** Only a handshake that the broker may have begun is kept. It has carried no real request. */
  @Override
  public void close(String node) {
    adopt();
    endedSincePoll.remove(node);
    Link link = byNode.remove(node);
    if (link != null) {
      if (slow != null && link.isAwaited()) {
        slow.dropped(node, time.hiResClockMs());
      }
      link.node = null;
      link.unwantedAnswers = link.owedAnswers;
      if (link.hasAnswered || !link.isEstablished) {
        end(link, ChannelState.LOCAL_CLOSE);
      }
    }
  }

  @Override
  public void close() {
    unsettled.forEach(link -> link.handshakes.forget(link));
    if (slow != null) {
      slow.close();
      slow = null;
    }
    if (home == null) {
      sockets.close();
      return;
    }
    for (Link link : List.copyOf(byChannel.values())) {
      link.node = null;
      link.unwantedAnswers = link.owedAnswers;
      if (!link.isEstablished) {
        end(link, ChannelState.LOCAL_CLOSE);
      }
    }
    byNode.clear();
    endedSincePoll.clear();
    home.keep(this);
  }

  /** See {@link StockClients#admitConnections}. For any thread. */
  void admitWhen(BooleanSupplier condition) {
    admission = condition;
  }

  /** For any thread. It is closed with the client. */
  void judgeBy(SlowRequests rule) {
    slow = rule;
  }

  /** As {@link SlowRequests#keptMs}. For any thread. */
  long lastKeptMs() {
    SlowRequests rule = slow;
    return rule == null ? Long.MIN_VALUE : rule.keptMs();
  }

  void returnsTo(SpareConnections spares) {
    home = spares;
  }

  private void end(Link link, ChannelState state) {
    sockets.close(link.channel);
    link.handshakes.forget(link);
    byChannel.remove(link.channel);
    unsettled.remove(link);
    if (link.node != null) {
      byNode.remove(link.node);
      endedSincePoll.put(link.node, state);
    }
  }

  /** A request for a connection that has just ended fails when the next poll reports that. */
  @Override
  public void send(NetworkSend send) {
    adopt();
    Link link = byNode.get(send.destinationId());
    if (link != null) {
      if (link.owedAnswers++ == 0) {
        link.heardMs = time.hiResClockMs();
      }
      BrokerTraffic.SENT.add(Integer.parseInt(link.node), send.size());
      sockets.send(new NetworkSend(link.channel, send.send()));
    }
  }

  @Override
  public void poll(long timeoutMs) throws IOException {
    adopt();
    sent.clear();
    received.clear();
    connected.clear();
    disconnected.clear();
    long waitMs = isHoldingBack ? Math.min(timeoutMs, TURN_CHECK_MS) : timeoutMs;
    isHoldingBack = false;
    for (Link link : List.copyOf(unsettled)) {
      waitMs = Math.min(waitMs, advance(link));
    }
    sockets.poll(endedSincePoll.isEmpty() ? Math.min(waitMs, untilLookMs()) : 0);
    sockets
        .connected()
        .forEach(channel -> linkOf(channel).ifPresent(link -> link.isEstablished = true));
    collectTraffic();
    Map.copyOf(sockets.disconnected())
        .forEach((channel, state) -> linkOf(channel).ifPresent(link -> end(link, state)));
    List.copyOf(unsettled).forEach(this::settle);
    disconnected.putAll(endedSincePoll);
    endedSincePoll.clear();
    lookAtAwaited();
  }

  private long untilLookMs() {
    long leastMs = Long.MAX_VALUE;
    if (slow != null) {
      long nowMs = time.hiResClockMs();
      for (Link link : byNode.values()) {
        if (link.isAwaited()) {
          leastMs = Math.min(leastMs, slow.untilLookMs(link.waiting(nowMs)));
        }
      }
    }
    return leastMs;
  }

  /** Any client notes the bytes that come, since they tell others that the broker is alive. */
  private void lookAtAwaited() {
    long nowMs = time.hiResClockMs();
    for (Link link : byNode.values()) {
      if (link.isAwaited()) {
        KafkaChannel channel = sockets.channel(link.channel);
        NetworkReceive next = channel == null ? null : channel.currentReceive();
        int bytes = next == null ? 0 : next.bytesRead();
        if (bytes > link.unfinishedBytes) {
          link.heard(nowMs);
        }
        link.unfinishedBytes = bytes;
        if (slow != null) {
          slow.look(link.waiting(nowMs), nowMs);
        }
      }
    }
  }

  /** Begins a connection if its turn has come, and says how long a poll may wait. */
  private long advance(Link link) {
    long nowMs = time.hiResClockMs();
    if (!link.hasBegun) {
      if (!link.handshakes.tryBegin(link, nowMs)) {
        return TURN_CHECK_MS;
      }
      link.hasBegun = true;
      link.beganMs = nowMs;
      try {
        sockets.connect(link.channel, link.address, link.sendBufferBytes, link.receiveBufferBytes);
      } catch (IOException unreachable) {
        end(link, ChannelState.NOT_CONNECTED);
      }
    } else if (!link.hasAnswered) {
      link.handshakes.attend(link, nowMs);
    }
    return isNews(link) ? 0 : Handshakes.UNATTENDED_MS / 2;
  }

  private static boolean isNews(Link link) {
    return link.node != null && link.isEstablished && !link.isAnnounced;
  }

  private void settle(Link link) {
    boolean isLost =
        time.hiResClockMs() - link.beganMs > HANDSHAKE_MS
            || (link.node == null && link.handshakes.isOvertaken(link.beganMs));
    if (isLost && link.hasBegun && !link.hasAnswered) {
      end(link, ChannelState.EXPIRED);
    } else if (isNews(link)) {
      link.isAnnounced = true;
      connected.add(link.node);
    } else if (link.hasAnswered) {
      unsettled.remove(link);
    }
  }

  private void collectTraffic() {
    for (NetworkSend send : sockets.completedSends()) {
      linkOf(send.destinationId())
          .filter(link -> link.node != null && link.unwantedAnswers == 0)
          .ifPresent(link -> sent.add(new NetworkSend(link.node, send.send())));
    }
    for (NetworkReceive answer : sockets.completedReceives()) {
      linkOf(answer.source()).ifPresent(link -> hear(link, answer));
    }
  }

  private void hear(Link link, NetworkReceive answer) {
    KafkaSilence.noteAnswer();
    link.heard(time.hiResClockMs());
    link.unfinishedBytes = 0;
    if (!link.hasAnswered) {
      link.hasAnswered = true;
      link.handshakes.done(link, link.beganMs, time.hiResClockMs());
    }
    link.owedAnswers = Math.max(0, link.owedAnswers - 1);
    if (link.unwantedAnswers > 0) {
      link.unwantedAnswers--;
    } else if (link.node != null) {
      BrokerTraffic.RECEIVED.add(Integer.parseInt(link.node), answer.size());
      received.add(new NetworkReceive(link.node, answer.payload()));
    }
  }

  private Optional<Link> linkOf(String channel) {
    return Optional.ofNullable(byChannel.get(channel));
  }

  /** The id by which the sockets know the connection to a node. */
  public String channelOf(String node) {
    Link link = byNode.get(node);
    return link == null ? node : link.channel;
  }

  @Override
  public boolean isChannelReady(String node) {
    adopt();
    Link link = byNode.get(node);
    return link != null
        && link.isAnnounced
        && link.unwantedAnswers == 0
        && sockets.isChannelReady(link.channel)
        && admit(link);
  }

  private boolean admit(Link link) {
    link.isAdmitted = link.isAdmitted || admission.getAsBoolean();
    isHoldingBack |= !link.isAdmitted;
    return link.isAdmitted;
  }

  @Override
  public List<NetworkSend> completedSends() {
    adopt();
    return sent;
  }

  @Override
  public Collection<NetworkReceive> completedReceives() {
    adopt();
    return received;
  }

  @Override
  public Map<String, ChannelState> disconnected() {
    adopt();
    return disconnected;
  }

  @Override
  public List<String> connected() {
    adopt();
    return connected;
  }

  @Override
  public void mute(String node) {
    sockets.mute(channelOf(node));
  }

  @Override
  public void unmute(String node) {
    sockets.unmute(channelOf(node));
  }

  @Override
  public void muteAll() {
    sockets.muteAll();
  }

  @Override
  public void unmuteAll() {
    sockets.unmuteAll();
  }

  @Override
  public void wakeup() {
    sockets.wakeup();
  }
}
