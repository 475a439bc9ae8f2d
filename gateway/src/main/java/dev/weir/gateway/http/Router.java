package dev.weir.gateway.http;

import dev.weir.engine.Metric;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.health.HealthMetrics;
import dev.weir.gateway.limit.ConnectionLimiter;
import dev.weir.gateway.limit.FairRequestExecutor;
import dev.weir.gateway.limit.FairShareResponseSender;
import dev.weir.gateway.limit.HeaderCountLimit;
import dev.weir.gateway.row.UnanswerableException;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.PreEncodedHttpField;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Where every request arrives. Health, metrics and pages are answered on the server's own threads.
 * Questions about results queue for the {@link FairRequestExecutor}, so that they never hold up a
 * health check.
 */
public final class Router extends Handler.Abstract {

  /**
   * Limits the requests on one connection, since a client that asks without a pause would keep one
   * of the server's threads busy.
   */
  private static final int MOST_PLAIN_REQUESTS_PER_CONNECTION = 64;

  private static final String TOO_MANY_OLD_RANGES =
      "You have too many requests waiting for old windows or large totals. Send fewer, or begin and end ranges on"
          + " quarters of an hour.";

  private static final HttpFields ALWAYS =
      HttpFields.from(
          header("Cache-Control", "no-store"),
          header("X-Content-Type-Options", "nosniff"),
          header("Referrer-Policy", "no-referrer"),
          header(
              "Content-Security-Policy",
              "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"));

  private final Authenticator authenticator;
  private final Optional<DemoButtonProxy> demo;
  private final Optional<Currency> currency;
  private final PrometheusMeterRegistry meters;
  private final ConnectionLimiter connections;

  /**
   * One caller gets all but one. At most eight, since each may take an eighth of totals' memory.
   */
  private final FairRequestExecutor workers =
      new FairRequestExecutor(
          "weir-api", Math.max(3, Math.min(8, Runtime.getRuntime().availableProcessors())), 8000);

  private final FairRequestExecutor archive = new FairRequestExecutor("weir-archive", 1, 256);
  private final Optional<SignInApi> signIn;

  /**
   * Sign-in requests wait for the identity provider, so they have their own workers and delay no
   * others.
   */
  private final FairRequestExecutor signIns = new FairRequestExecutor("weir-sign-in", 8, 4000);

  private final Regions regions = new Regions();
  private volatile ApiRoutes api;
  private volatile Rehearsal rehearsal;
  private volatile HealthMetrics healthMeters;
  private volatile boolean readyWithoutApi;
  private volatile String whyBroken;
  private volatile Supplier<List<String>> obstacles = List::of;
  private volatile List<String> stuckThreads = List.of();
  private volatile String whyNotStarted = "This node is starting.";

  public Router(
      Optional<TokenVerifier> tokens,
      Optional<URI> demoControl,
      Optional<Currency> currency,
      PrometheusMeterRegistry meters) {
    this.authenticator = new Authenticator(tokens);
    this.signIn = tokens.flatMap(TokenVerifier::signIn).map(SignInApi::new);
    this.demo = demoControl.map(DemoButtonProxy::new);
    this.currency = currency;
    this.meters = meters;
    this.connections = new ConnectionLimiter(meters);
  }

  public Regions regions() {
    return regions;
  }

  ConnectionLimiter connections() {
    return connections;
  }

  /**
   * Begins to answer under /api.
   *
   * @param patience how long a subscriber may take over one event
   */
  public void serve(ApiDataSource source, Duration patience) {
    healthMeters = new HealthMetrics(source.health(), meters);
    var threads = new RequestThreads(workers, archive);
    regions.setHost(
        new Regions.Host(
            threads, new WaitingRoom(source.store().totals().memory().mostBytes()), this::inTurn));
    api =
        new ApiRoutes(
            source,
            new SseStreams(source, authenticator, patience, threads, meters),
            regions,
            demo,
            currency);
  }

  /** Makes /readyz wait until totals are quick. That takes a core, so no other role should run. */
  public void rehearse(ApiDataSource source) {
    rehearsal = new Rehearsal(source);
  }

  /** Says why the node has not started yet. */
  public void markWaiting(String why) {
    whyNotStarted = why;
  }

  /** Makes /healthz fail from now on. */
  public void markBroken(String why) {
    whyBroken = why;
  }

  /** Makes /healthz fail until no thread is named. */
  public void markStuck(List<String> threads) {
    stuckThreads = threads;
  }

  /** Makes /readyz fail whenever this gives any reasons. */
  public void beUnreadyFor(Supplier<List<String>> reasons) {
    obstacles = reasons;
  }

  /** Declares the node ready although it will serve no results. */
  public void markReady() {
    readyWithoutApi = true;
  }

  /** Tells subscribers that the store has something new. */
  public void wake() {
    if (api != null) {
      api.streams().wake();
    }
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) {
    response.getHeaders().add(ALWAYS);
    String path = request.getHttpURI().getDecodedPath();
    Object address = ConnectionLimiter.addressOf(ConnectionLimiter.of(request));
    FairShareResponseSender channel =
        new FairShareResponseSender(response, done, address, connections, workers);
    if (path.startsWith("/api/")) {
      inTurn(channel, () -> admitOnceKeyIsKnown(path, request));
      return true;
    }
    if (path.startsWith("/auth/") && signIn.isPresent()) {
      channel.later(
          signIns,
          () -> send(() -> signIn(path, request), channel),
          () -> refuse(ApiError.tooMany("Too many people are signing in. Try again."), channel));
      return true;
    }
    if (channel.connection().getMessagesIn() >= MOST_PLAIN_REQUESTS_PER_CONNECTION
        || HeaderCountLimit.isPipelining(channel.connection())) {
      channel.hangUpAfterwards();
    }
    try {
      send(() -> plain(path, request), channel);
    } catch (RuntimeException bug) {
      channel.fail(bug);
    }
    return true;
  }

  private Reply plain(String path, Request request) {
    if (path.startsWith("/auth/")) {
      throw ApiError.notFound("This gateway has no identity provider to sign in with.");
    }
    if (!request.getMethod().equals("HEAD")) {
      requireMethod(request, "GET");
    }
    return switch (path) {
      case "/healthz" -> {
        if (whyBroken != null) {
          throw new ApiError(503, "broken", whyBroken);
        }
        List<String> stuck = stuckThreads;
        if (!stuck.isEmpty()) {
          throw new ApiError(503, "broken", "Threads " + stuck + " are stuck. Restart this node.");
        }
        yield Reply.json(Map.of("status", "alive"));
      }
      case "/readyz" -> {
        authenticator.requireKeys();
        boolean isBehind =
            (api != null || !readyWithoutApi) && !api().source().current().getAsBoolean();
        List<String> reasons = obstacles.get();
        if (!reasons.isEmpty()) {
          throw new ApiError(503, "broken", String.join("; ", reasons));
        }
        if (isBehind) {
          throw ApiDataSource.behind();
        }
        if (api != null && !api.source().store().ready()) {
          throw ApiError.catchingUp("This gateway is still reading the day's totals.");
        }
        if (rehearsal != null && !rehearsal.isOver()) {
          throw ApiError.catchingUp("This gateway is warming up, which takes some seconds.");
        }
        yield Reply.json(Map.of("status", "ready"));
      }
      case "/metrics" -> {
        Authenticator.requireOperator(authenticator.identify(request));
        Optional.ofNullable(healthMeters).ifPresent(HealthMetrics::update);
        byte[] text = meters.scrape().getBytes(StandardCharsets.UTF_8);
        yield Reply.of("text/plain;version=0.0.4;charset=utf-8", text);
      }
      default -> StaticFiles.find(path).orElseThrow(Router::noSuchPath);
    };
  }

  private Reply signIn(String path, Request request) {
    if (!path.equals(SignInApi.SIGN_OUT)) {
      authenticator.requireKeys();
    }
    return signIn.orElseThrow().answer(path, request);
  }

  /** A request whose key is unknown holds no thread while the keys are read again. */
  private Reply admitOnceKeyIsKnown(String path, Request request) {
    var keysRead = authenticator.awaitKey(request);
    if (keysRead.isEmpty()) {
      return admit(path, request);
    }
    return channel -> {
      var unused = keysRead.get().thenRun(() -> inTurn(channel, () -> admit(path, request)));
    };
  }

  /**
   * Verifies the token in a turn of the client's address, and then queues the request for a turn of
   * the token's holder.
   */
  private Reply admit(String path, Request request) {
    AccessRights access = authenticator.identify(request);
    return channel -> {
      connections.identify(channel.connection(), access.caller());
      inTurn(channel.from(access.caller()), () -> answer(path, request, access));
    };
  }

  /**
   * A request that needs old rows, or much memory, releases its worker, and queues for the threads
   * that read the archive.
   */
  private Reply answer(String path, Request request, AccessRights access) {
    try {
      return api().answer(path, request, access, false);
    } catch (UnanswerableException notYet) {
      if (!notYet.needsRead()) {
        throw notYet;
      }
      return channel ->
          channel.later(
              archive,
              () -> send(() -> readAndAnswer(path, request, access), channel),
              () -> refuse(ApiError.tooMany(TOO_MANY_OLD_RANGES), channel));
    }
  }

  private Reply readAndAnswer(String path, Request request, AccessRights access) {
    return RequestThreads.readAndAnswer(alone -> api().answer(path, request, access, alone));
  }

  private void inTurn(FairShareResponseSender channel, Supplier<Reply> reply) {
    channel.later(
        () -> send(reply, channel),
        () -> refuse(ApiError.tooMany("You have too many requests waiting. Send fewer."), channel));
  }

  private void send(Supplier<Reply> reply, FairShareResponseSender channel) {
    try {
      if (channel.response().getRequest().getLength() > 0) {
        throw new ApiError(413, "too_large", "No request here takes a body. Leave it out.");
      }
      reply.get().send(channel);
    } catch (ApiError problem) {
      refuse(problem, channel);
    } catch (UnanswerableException cause) {
      refuse(ApiError.of(cause), channel);
    }
  }

  private void refuse(ApiError problem, FairShareResponseSender channel) {
    Metric.GATEWAY_REFUSALS.counter(meters, Integer.toString(problem.status())).increment();
    // Jetty closes a connection whose body was left unread, and says so only if it is told first.
    if (problem.status() == 401 || problem.status() == 413) {
      channel.hangUpAfterwards();
    }
    channel.finish(problem.describeIn(channel.response()));
  }

  private ApiRoutes api() {
    if (api != null) {
      return api;
    }
    throw readyWithoutApi
        ? new ApiError(404, "not_a_gateway", "This node is not a gateway. Ask one with that role.")
        : new ApiError(503, "starting", whyNotStarted);
  }

  static void requireMethod(Request request, String method) {
    if (!request.getMethod().equals(method)) {
      throw new ApiError(405, "wrong_method", "Use " + method + ".");
    }
  }

  static ApiError noSuchPath() {
    return ApiError.notFound("No such path. /openapi.json lists them.");
  }

  private static HttpField header(String name, String value) {
    return new PreEncodedHttpField(name, value);
  }

  @Override
  protected void doStart() {
    workers.start();
    archive.start();
    if (signIn.isPresent()) {
      signIns.start();
    }
  }

  @Override
  protected void doStop() {
    workers.close();
    archive.close();
    signIns.close();
    authenticator.tokens().ifPresent(TokenVerifier::close);
    if (api != null) {
      api.streams().close();
    }
  }
}
