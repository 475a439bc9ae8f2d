package dev.weir.gateway.limit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Shares a scarce resource, such as connections or memory, between clients. Anyone may use all of
 * it while nobody else wants any. Once it is full, whoever holds the most loses its oldest item, as
 * in longest-queue-drop buffer sharing. So a client that holds little is never displaced by one
 * that holds much, and there is no quota to configure.
 *
 * <p>Thread safe. Items are told of their eviction outside the lock.
 */
public final class FairShareResourceLimiter<T> {

  private final class Share {
    final Object owner;
    final Map<T, Long> weights = new LinkedHashMap<>();
    long weight;
    long lastAdded;

    Share(Object owner) {
      this.owner = owner;
    }
  }

  private final long capacity;
  private final Consumer<T> onEviction;
  private final Map<Object, Share> byOwner = new HashMap<>();
  private final Map<T, Share> byItem = new HashMap<>();

  /** Among equals, the one that has been idle for longest comes first. */
  private final NavigableSet<Share> largestFirst =
      new TreeSet<>(
          Comparator.<Share>comparingLong(share -> -share.weight)
              .thenComparingLong(share -> share.lastAdded));

  private long weight;
  private long additions;

  public FairShareResourceLimiter(long capacity, Consumer<T> onEviction) {
    this.capacity = capacity;
    this.onEviction = onEviction;
  }

  /** Adds an item, or makes it the newest if it is here already, and evicts what no longer fits. */
  public void add(Object owner, T item, long itemWeight) {
    put(owner, item, itemWeight).forEach(onEviction);
  }

  /** Adds an item of weight 1, unless the pool is full and its owner has a fair share already. */
  public boolean offer(Object owner, T item) {
    List<T> evicted;
    synchronized (this) {
      long own = byOwner.containsKey(owner) ? byOwner.get(owner).weight : 0;
      if (weight >= capacity && largestFirst.first().weight <= own + 1) {
        return false;
      }
      evicted = put(owner, item, 1);
    }
    evicted.forEach(onEviction);
    return true;
  }

  private synchronized List<T> put(Object owner, T item, long itemWeight) {
    remove(item);
    Share share = byOwner.computeIfAbsent(owner, Share::new);
    largestFirst.remove(share);
    share.weights.put(item, itemWeight);
    share.weight += itemWeight;
    share.lastAdded = ++additions;
    largestFirst.add(share);
    byItem.put(item, share);
    weight += itemWeight;
    List<T> evicted = new ArrayList<>(0);
    while (weight > capacity) {
      T oldest = largestFirst.first().weights.keySet().iterator().next();
      remove(oldest);
      evicted.add(oldest);
    }
    return evicted;
  }

  /** Says whether the item was here. */
  public synchronized boolean remove(T item) {
    Share share = byItem.remove(item);
    if (share == null) {
      return false;
    }
    largestFirst.remove(share);
    long itemWeight = share.weights.remove(item);
    share.weight -= itemWeight;
    weight -= itemWeight;
    if (share.weights.isEmpty()) {
      byOwner.remove(share.owner);
    } else {
      largestFirst.add(share);
    }
    return true;
  }

  public synchronized int size() {
    return byItem.size();
  }
}
