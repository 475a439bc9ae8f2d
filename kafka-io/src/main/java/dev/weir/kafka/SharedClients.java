package dev.weir.kafka;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** The clients that several parts of a process use. Each is open while anyone has a lease on it. */
public final class SharedClients {
  private static final class Held<T> {
    final T client;
    int leases;

    Held(T client) {
      this.client = client;
    }
  }

  /** A kind of client, of which there is one at a time. Closing it must not block. */
  public record Kind<T>(Function<KafkaSettings, T> open, Consumer<T> close) {}

  /** One user's hold on a client. For any thread. */
  public final class Lease<T> implements AutoCloseable {
    private final Kind<T> kind;
    private final Held<T> held;
    private boolean isClosed;

    private Lease(Kind<T> kind, Held<T> held) {
      this.kind = kind;
      this.held = held;
    }

    public T get() {
      return held.client;
    }

    @Override
    public void close() {
      boolean wasLast;
      synchronized (SharedClients.this) {
        wasLast = !isClosed && --held.leases == 0 && open.remove(kind, held);
        isClosed = true;
      }
      if (wasLast) {
        kind.close().accept(held.client);
      }
    }
  }

  private final KafkaSettings kafka;
  private final Map<Kind<?>, Held<?>> open = new HashMap<>();

  SharedClients(KafkaSettings kafka) {
    this.kafka = kafka;
  }

  @SuppressWarnings("unchecked") // Each is held under its own kind.
  public synchronized <T> Lease<T> lease(Kind<T> kind) {
    Held<T> held = (Held<T>) open.get(kind);
    if (held == null) {
      held = new Held<>(kind.open().apply(kafka)); // It may lease another.
      open.put(kind, held);
    }
    held.leases++;
    return new Lease<>(kind, held);
  }

  /** A leased client, seen through its interface, whose {@code close} ends only the lease. */
  @SuppressWarnings("unchecked") // A class literal cannot carry type arguments.
  public <T> T leased(Kind<T> kind, Class<? super T> type) {
    Lease<T> lease = lease(kind);
    InvocationHandler forward =
        (proxy, method, arguments) -> {
          if (method.getName().equals("close")) {
            lease.close();
            return null;
          }
          try {
            return method.invoke(lease.get(), arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (T) Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, forward);
  }
}
