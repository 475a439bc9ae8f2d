package dev.weir.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.SetupException;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.limit.FairShareResponseSender;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/**
 * Answers a question with {@code regions=all}. It asks each {@link Peer} the same, with the
 * caller's token, for that region's own {@link RegionPart}. A peer asks nobody further, so no
 * region counts twice however peers name each other. No thread waits for a peer.
 *
 * <p>All parts must end with the same window. If a peer has yet to publish this region's latest,
 * all are asked again as of the peer's.
 */
public final class Regions {
  private static final String PARAMETER = "regions";
  private static final String PART = "part.";

  /** Of what peers send each other. */
  private static final int VERSION = 2;

  /** Roughly what a question holds while it waits, besides its rows. */
  private static final long LEAST_BYTES = 64 << 10;

  /** Works out this region's part, with the windows that end by a time. */
  interface Own {
    RegionPart part(QueryParameters params, long asOfMs, boolean alone);
  }

  /** What a gateway lends it. The last runs a reply in the caller's turn, and sends any refusal. */
  record Host(
      RequestThreads threads,
      WaitingRoom room,
      BiConsumer<FairShareResponseSender, Supplier<Reply>> inTurn) {}

  private record Heard(
      String meaning,
      List<String> seeds,
      long latestMs,
      RegionScope scope,
      Staleness staleness,
      WireReader rows) {}

  private volatile List<Peer> peers = List.of();
  private volatile List<String> seeds = List.of();
  private volatile HttpClient http;
  private volatile Host host;

  /** Call it before any question. */
  public void setPeers(List<Peer> all) {
    if (all.stream().map(Peer::name).distinct().count() < all.size()) {
      throw new SetupException("Give each --peer a name of its own.");
    }
    peers = List.copyOf(all);
    http =
        all.isEmpty() ? null : HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  /**
   * Takes those of all the job's versions. A job that was loaded from another's copy has that one's
   * too, and its totals. Only digests are sent, since a seed says which events are read.
   */
  public void setSeeds(List<Long> all) {
    seeds = all.stream().distinct().map(seed -> digest(seed.toString())).toList();
  }

  void setHost(Host gateway) {
    host = gateway;
  }

  private static String digest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }

  /**
   * Empty if the request is about this region alone.
   *
   * @param fields the group fields, one of which may have the parameter's name
   */
  Optional<Reply> answer(
      Request request, QueryParameters params, List<String> fields, boolean alone, Own own) {
    String wanted = params.unlessField(PARAMETER, fields).orElse("own");
    if (wanted.matches("part\\.[0-9]{1,15}")) {
      RegionPart part = own.part(params, Long.parseLong(wanted.substring(PART.length())), alone);
      return Optional.of(Reply.of("application/octet-stream", write(part)));
    } else if (wanted.equals("own")) {
      return Optional.empty();
    } else if (!wanted.equals("all")) {
      throw ApiError.badRequest("Make 'regions' own or all.");
    } else if (peers.isEmpty()) {
      throw ApiError.badRequest("This gateway knows no other region. Start it with --peer.");
    }
    return Optional.of(channel -> new Gathering(request, params, own, channel).start());
  }

  private byte[] write(RegionPart part) {
    WireWriter out = new WireWriter().number(VERSION).text(digest(part.meaning()));
    out.list(seeds, (seed, to) -> to.text(seed)).number(part.latestMs());
    part.scope().write(out);
    part.staleness().write(out);
    part.writeRows(out);
    return out.seal();
  }

  private static Heard read(Peer peer, byte[] body) {
    WireReader in =
        WireReader.unseal(body)
            .filter(its -> its.number() == VERSION)
            .orElseThrow(() -> mismatch(peer, "is not a gateway of this version of Weir"));
    return new Heard(
        in.text(),
        in.list(WireReader::text),
        in.number(),
        RegionScope.read(in),
        Staleness.read(in, peer.name()),
        in);
  }

  private static ApiError mismatch(Peer peer, String how) {
    return Peer.mismatch("The peer '%s' %s.".formatted(peer.name(), how));
  }

  /** One question's parts. Its steps follow each other, on any threads. */
  private final class Gathering {
    private final String path;
    private final String authorization;
    private final QueryParameters params;
    private final Own own;
    private final FairShareResponseSender channel;
    private final List<Peer> silent = new ArrayList<>();
    private long bytes;

    /**
     * Of a peer that was behind when first asked. The sum ends there, even if it has since caught
     * up.
     */
    private long overdueMs;

    Gathering(Request request, QueryParameters params, Own own, FairShareResponseSender channel) {
      path = request.getHttpURI().getCanonicalPath();
      authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
      this.params = params;
      this.own = own;
      this.channel = channel;
    }

    void start() {
      var unused =
          gather(Long.MAX_VALUE, true)
              .whenComplete(
                  (body, failure) -> {
                    release();
                    host.inTurn.accept(channel, () -> replyOf(body, failure));
                  });
    }

    private Reply replyOf(ChunkedBody body, Throwable failure) {
      if (failure != null) {
        throw ApiError.explain(failure);
      }
      return Reply.of(body);
    }

    private CompletableFuture<ChunkedBody> gather(long asOfMs, boolean mayGoBack) {
      return host.threads
          .ask(channel.caller(), alone -> own.part(params.copy(), asOfMs, alone))
          .thenCompose(part -> askPeers(part, mayGoBack));
    }

    private CompletableFuture<ChunkedBody> askPeers(RegionPart part, boolean mayGoBack) {
      if (authorization != null) {
        peers.forEach(Peer::requireFitForTokens);
      }
      hold(LEAST_BYTES + (long) part.size() * ApiRoutes.TOTAL_BYTES);
      String question =
          "%s?%s=%s%d%s".formatted(path, PARAMETER, PART, part.latestMs(), params.rest());
      List<Peer> asked = peers.stream().filter(peer -> !silent.contains(peer)).toList();
      var bodies = asked.stream().map(peer -> peer.ask(http, question, authorization)).toList();
      return CompletableFuture.allOf(bodies.toArray(CompletableFuture[]::new))
          .thenCompose(
              all ->
                  add(
                      part,
                      asked,
                      bodies.stream().map(CompletableFuture::join).toList(),
                      mayGoBack));
    }

    private void hold(long more) {
      host.room.take(channel.caller(), bytes, more);
      bytes += more;
    }

    private void release() {
      host.room.giveBack(channel.caller(), bytes);
      bytes = 0;
    }

    private CompletableFuture<ChunkedBody> add(
        RegionPart part, List<Peer> asked, List<Optional<byte[]>> bodies, boolean mayGoBack) {
      Set<String> seen = new HashSet<>(seeds);
      List<Heard> parts = new ArrayList<>();
      for (int nth = 0; nth < asked.size(); nth++) {
        Peer peer = asked.get(nth);
        Optional<Heard> heard = bodies.get(nth).map(body -> read(peer, body));
        heard.ifPresent(its -> requireFit(peer, its, part, seen));
        heard
            .filter(its -> mayGoBack || its.latestMs == part.latestMs())
            .ifPresentOrElse(parts::add, () -> silent.add(peer));
      }
      long commonMs = parts.stream().mapToLong(Heard::latestMs).reduce(part.latestMs(), Math::min);
      if (commonMs < part.latestMs()) {
        overdueMs =
            parts.stream()
                .map(Heard::staleness)
                .filter(Staleness::isOverdue)
                .mapToLong(Staleness::ms)
                .reduce(0, Math::max);
        release();
        return gather(commonMs, false);
      }
      hold(parts.stream().mapToLong(its -> its.rows.remaining()).sum());
      List<Staleness> causes = new ArrayList<>(parts.stream().map(Heard::staleness).toList());
      causes.add(Staleness.ofOverdue(overdueMs));
      silent.forEach(peer -> causes.add(Staleness.ofRegion(peer.name(), peer.silentMs())));
      Staleness staleness = causes.stream().reduce(part.staleness(), Staleness::plus);
      List<byte[]> rows = parts.stream().map(its -> its.rows.bytes(its.rows.remaining())).toList();
      return host.threads.ask(
          channel.caller(),
          alone -> part.plus(rows.stream().map(WireReader::new).toList(), staleness, alone));
    }

    private void requireFit(Peer peer, Heard heard, RegionPart part, Set<String> seen) {
      if (!heard.meaning.equals(digest(part.meaning()))) {
        throw mismatch(peer, "defines this in another way. Apply the same file in every region");
      }
      if (!part.scope().admits(heard.scope)) {
        throw ApiError.forbidden(
            ("The peer '%s' does not limit your token as this gateway does. Every region must check"
                    + " tokens, and read the same groups from them.")
                .formatted(peer.name()));
      }
      if (!Collections.disjoint(seen, heard.seeds)) {
        throw mismatch(
            peer,
            "shares a seed with another region. Name each region once, and not this one. Each needs a"
                + " job of its own, with its own --seed, that was not loaded from another's totals");
      }
      seen.addAll(heard.seeds);
    }
  }
}
