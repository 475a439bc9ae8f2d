package dev.weir.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.kafka.JsonRecords;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.UrlEncoded;

/** A request's query parameters. Each is taken once, and any that is left over is a mistake. */
final class QueryParameters {

  private final Map<String, List<String>> left = new LinkedHashMap<>();
  private final Set<String> understood = new LinkedHashSet<>();

  QueryParameters(Request request) {
    this(request.getHttpURI().getQuery());
  }

  QueryParameters(String query) {
    if (query == null) {
      return;
    }
    try {
      UrlEncoded.decodeUtf8To(query, 0, query.length(), this::put, false, false, false);
    } catch (IllegalArgumentException e) {
      throw ApiError.badRequest("Write the query string as percent-encoded UTF-8.");
    }
  }

  /** One with those that are left, to be taken again. */
  QueryParameters copy() {
    QueryParameters copy = new QueryParameters((String) null);
    copy.left.putAll(left);
    copy.left.replaceAll((name, values) -> new ArrayList<>(values));
    copy.understood.addAll(understood);
    return copy;
  }

  /** Those that are left, to be added to a query string. */
  String rest() {
    StringBuilder text = new StringBuilder();
    left.forEach(
        (name, values) ->
            values.forEach(value -> text.append("&" + encode(name) + "=" + encode(value))));
    return text.toString();
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }

  /** Generated clients cannot name a job's fields, so they send them inside {@code filter}. */
  private void put(String name, String value) {
    if (name.startsWith("filter[") && name.endsWith("]")) {
      put("group." + name.substring("filter[".length(), name.length() - 1), value);
    } else if (!name.equals("filter")) {
      left.computeIfAbsent(name, n -> new ArrayList<>()).add(value);
    } else if (value.indexOf('=') > 0 && !value.startsWith("{")) {
      int equals = value.indexOf('=');
      put("group." + value.substring(0, equals), value.substring(equals + 1));
    } else if (!value.isEmpty()) {
      parseFilters(value).forEach((field, wanted) -> put("group." + field, wanted));
    }
  }

  private static Map<String, String> parseFilters(String json) {
    ApiError advice = ApiError.badRequest("Write a filter as FIELD=VALUE, such as region=us-east.");
    JsonNode object;
    try {
      object = JsonRecords.read(json.getBytes(StandardCharsets.UTF_8), JsonNode.class);
    } catch (UncheckedIOException e) {
      throw advice;
    }
    if (!object.isObject() || !object.valueStream().allMatch(JsonNode::isTextual)) {
      throw advice;
    }
    return object
        .propertyStream()
        .collect(Collectors.toMap(Map.Entry::getKey, field -> field.getValue().asText()));
  }

  List<String> all(String name) {
    understood.add(name);
    List<String> values = left.remove(name);
    return values == null ? List.of() : values;
  }

  /** The values for a group field, under its own name or, should that be taken, as group.NAME. */
  List<String> field(String name) {
    List<String> values = new ArrayList<>(all(name));
    values.addAll(Optional.ofNullable(left.remove("group." + name)).orElse(List.of()));
    return values;
  }

  boolean has(String name) {
    return left.containsKey(name);
  }

  boolean hasField(String name) {
    return left.containsKey(name) || left.containsKey("group." + name);
  }

  /** Empty if one of these group fields has its name, since that has always filtered by it. */
  Optional<String> unlessField(String name, List<String> fields) {
    return fields.contains(name) ? Optional.empty() : one(name);
  }

  /** Keeps a parameter as a filter, if one of these group fields has its name. */
  QueryParameters asFilter(String name, List<String> fields) {
    if (fields.contains(name)) {
      all(name).forEach(value -> put("group." + name, value));
    }
    return this;
  }

  Optional<String> one(String name) {
    List<String> values = all(name);
    if (values.size() > 1) {
      throw ApiError.badRequest("Give '" + name + "' only once.");
    }
    return values.stream().findFirst();
  }

  int count(String name, int usual, int most) {
    String text = one(name).orElse(Integer.toString(usual));
    int count = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (count < 1 || count > most) {
      throw ApiError.badRequest("Make '%s' a whole number from 1 to %d.".formatted(name, most));
    }
    return count;
  }

  /** A misspelt filter must not quietly return every group. */
  void rejectRest() {
    if (!left.isEmpty()) {
      throw ApiError.badRequest(
          "Unknown parameter '%s'. This takes: %s."
              .formatted(left.keySet().iterator().next(), String.join(", ", understood)));
    }
  }
}
