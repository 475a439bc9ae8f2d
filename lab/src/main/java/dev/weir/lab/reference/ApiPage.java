package dev.weir.lab.reference;

import static dev.weir.lab.reference.MarkdownPage.code;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.gateway.Gateway;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Lists the paths, parameters and errors of the gateway's OpenAPI description. */
final class ApiPage {
  private record Parameter(String name, String meaning) {}

  private final JsonNode api;
  private final List<List<String>> requests = new ArrayList<>();
  private final Map<String, String> errors = new TreeMap<>();

  /** With the requests that give it a meaning of their own. */
  private final Map<Parameter, List<String>> parameters = new LinkedHashMap<>();

  private ApiPage(JsonNode api) {
    this.api = api;
    for (var path : api.get("paths").properties()) {
      path.getValue()
          .properties()
          .forEach(each -> add(each.getKey(), path.getKey(), each.getValue()));
    }
  }

  static String text() throws IOException {
    try (InputStream description = Gateway.class.getResourceAsStream("web/openapi.json")) {
      return new ApiPage(new ObjectMapper().readTree(description)).write();
    }
  }

  private void add(String method, String path, JsonNode request) {
    List<String> names = new ArrayList<>();
    for (JsonNode written : request.path("parameters")) {
      JsonNode parameter = resolve(written);
      String place = parameter.get("in").asText();
      if (!place.equals("path")) {
        String name = parameter.get("name").asText() + (place.equals("header") ? ":" : "");
        names.add(name);
        List<String> owners =
            parameters.computeIfAbsent(
                new Parameter(name, meaning(parameter)), any -> new ArrayList<>());
        if (!written.has("$ref")) {
          owners.add(path.substring(path.lastIndexOf('/') + 1));
        }
      }
    }
    for (var response : request.get("responses").properties()) {
      if (response.getValue().has("$ref")) {
        errors.put(response.getKey(), meaning(resolve(response.getValue())));
      }
    }
    requests.add(
        List.of(
            code((method.equals("get") ? "" : method.toUpperCase(Locale.ROOT) + " ") + path),
            request.get("summary").asText(),
            String.join(", ", names)));
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? api.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }

  private static String meaning(JsonNode node) {
    return node.path("description").asText().replace("*", "\\*");
  }

  private String write() {
    var page = new MarkdownPage("HTTP API", "the gateway's openapi.json");
    page.paragraph(
        "A gateway's `/openapi.json` also describes each field of the answers. [The guide](../how-to/read-results.md) has examples, and says what the answers mean.");
    page.table(List.of("Path", "Gives", "Parameters"), requests);
    page.heading("Parameters");
    page.paragraph(
        "A name with a colon is a header. An unknown parameter is an error, so a misspelt filter cannot return everything.");
    List<List<String>> rows = new ArrayList<>();
    parameters.forEach(
        (parameter, owners) ->
            rows.add(
                List.of(
                    code(parameter.name)
                        + (owners.isEmpty() ? "" : " of " + String.join(", ", owners)),
                    parameter.meaning)));
    page.table(List.of("Parameter", "Meaning"), rows);
    page.heading("Errors");
    page.paragraph(
        "An error is `{\"error\": \"bad_request\", \"message\": \"…\"}`, and the message says what to change.");
    page.table(
        List.of("Status", "Meaning"),
        errors.entrySet().stream().map(each -> List.of(each.getKey(), each.getValue())).toList());
    return page.toString();
  }
}
