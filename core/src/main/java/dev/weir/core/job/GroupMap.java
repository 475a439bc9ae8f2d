package dev.weir.core.job;

import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A map from groups, in order of insertion, that stays quick whatever their names. Events choose
 * the names, and so their hash codes. A hash map searches colliding keys one by one unless they are
 * of one comparable class, which lists are not, so each key is made a {@link GroupKey}. A key may
 * be null.
 */
public final class GroupMap<V> extends AbstractMap<List<String>, V> {

  private final Map<List<String>, V> byKey = new LinkedHashMap<>();

  @Override
  public V get(Object group) {
    return byKey.get(keyOf(group));
  }

  @Override
  public boolean containsKey(Object group) {
    return byKey.containsKey(keyOf(group));
  }

  @Override
  public V put(List<String> group, V value) {
    return byKey.put(keyOf(group), value);
  }

  @Override
  public V remove(Object group) {
    return byKey.remove(keyOf(group));
  }

  @Override
  public Set<Entry<List<String>, V>> entrySet() {
    return byKey.entrySet();
  }

  private static GroupKey keyOf(Object group) {
    return group == null || group instanceof GroupKey
        ? (GroupKey) group
        : new GroupKey(((List<?>) group).toArray(new String[0]));
  }
}
