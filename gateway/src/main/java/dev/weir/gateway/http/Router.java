package dev.weir.gateway.http;

import dev.weir.gateway.auth.Tokens;
import dev.weir.gateway.store.Unanswerable;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.PreEncodedHttpField;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where every request arrives. Health, metrics and pages are answered on the server's own threads.
 * Questions about results queue for two others, so that they can never hold up a health check.
 */
public final class Router extends Handler.Abstract {

  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  private static final int WORKERS = 2;
  private static final int MOST_QUEUED = 4096;

  /** Only large answers to slow clients stay unfinished for long, and each holds its rows. */
  private static final int MOST_UNFINISHED = 32;

  private static final HttpFields ALWAYS =
      HttpFields.from(
          header("Cache-Control", "no-store"),
          header("X-Content-Type-Options", "nosniff"),
          header("Referrer-Policy", "no-referrer"),
          header(
              "Content-Security-Policy",
              "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"));

  private final Guard guard;
  private final Optional<DemoControl> demo;
  private final PrometheusMeterRegistry meters;
  private final AtomicInteger unfinished = new AtomicInteger();
  private final ThreadPoolExecutor workers =
      new ThreadPoolExecutor(
          WORKERS,
          WORKERS,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MOST_QUEUED),
          task -> new Thread(task, "weir-api"));

  private volatile Api api;
  private volatile boolean readyWithoutApi;
  private volatile String whyNotStarted = "This node is starting.";

  public Router(
      Optional<Tokens> tokens, Optional<URI> demoControl, PrometheusMeterRegistry meters) {
    this.guard = new Guard(tokens);
    this.demo = demoControl.map(DemoControl::new);
    this.meters = meters;
  }

  /**
   * Begins to answer under /api.
   *
   * @param patience how long a subscriber may take over one event
   */
  public void serve(Source source, Duration patience) {
    api = new Api(source, new Streams(source, patience, meters), guard, demo);
  }

  /** Says why the node has not started yet. */
  public void markWaiting(String why) {
    whyNotStarted = why;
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
    if (!path.startsWith("/api/")) {
      send(() -> plain(path, request), response, done);
      return true;
    }
    try {
      workers.execute(() -> answer(path, request, response, done));
    } catch (RejectedExecutionException e) {
      send(() -> Reply.of(tooBusy()), response, done);
    }
    return true;
  }

  private Reply plain(String path, Request request) {
    if (!request.getMethod().equals("HEAD")) {
      requireMethod(request, "GET");
    }
    return switch (path) {
      case "/healthz" -> Reply.json(Map.of("status", "alive"));
      case "/readyz" -> {
        if ((api != null || !readyWithoutApi) && !api().source().current().getAsBoolean()) {
          throw Source.behind();
        }
        yield Reply.json(Map.of("status", "ready"));
      }
      case "/metrics" -> {
        guard.requireOperator(request);
        byte[] text = meters.scrape().getBytes(StandardCharsets.UTF_8);
        yield Reply.of("text/plain;version=0.0.4;charset=utf-8", text);
      }
      default -> Pages.find(path).orElseThrow(Router::noSuchPath);
    };
  }

  private void answer(String path, Request request, Response response, Callback done) {
    if (path.endsWith("/stream")) {
      send(() -> api().answer(path, request), response, done);
    } else if (unfinished.get() >= MOST_UNFINISHED) {
      send(() -> Reply.of(tooBusy()), response, done);
    } else {
      unfinished.incrementAndGet();
      Callback counted = Callback.from(unfinished::decrementAndGet, done);
      send(() -> api().answer(path, request), response, counted);
    }
  }

  private void send(Supplier<Reply> reply, Response response, Callback done) {
    try {
      if (response.getRequest().getLength() > 0) {
        throw new Problem(413, "too_large", "No request here takes a body. Leave it out.");
      }
      reply.get().send(response, done);
    } catch (Problem problem) {
      refuse(problem, response, done);
    } catch (Unanswerable cause) {
      refuse(Problem.of(cause), response, done);
    } catch (RuntimeException bug) {
      LOG.error("Failed to answer a request", bug);
      done.failed(bug);
    }
  }

  private void refuse(Problem problem, Response response, Callback done) {
    meters.counter("weir.gateway.refusals", "status", "" + problem.status()).increment();
    Reply.of(problem).send(response, done);
  }

  private Api api() {
    if (api != null) {
      return api;
    }
    throw readyWithoutApi
        ? new Problem(404, "not_a_gateway", "This node is not a gateway. Ask one with that role.")
        : new Problem(503, "starting", whyNotStarted);
  }

  static void requireMethod(Request request, String method) {
    if (!request.getMethod().equals(method)) {
      throw new Problem(405, "wrong_method", "Use " + method + ".");
    }
  }

  static Problem noSuchPath() {
    return Problem.notFound("No such path. /openapi.json lists them.");
  }

  private static Problem tooBusy() {
    return Problem.busy("This gateway has too many requests in hand. Try again, or try another.");
  }

  private static HttpField header(String name, String value) {
    return new PreEncodedHttpField(name, value);
  }

  @Override
  protected void doStop() {
    workers.shutdownNow();
    if (api != null) {
      api.streams().close();
    }
  }
}
