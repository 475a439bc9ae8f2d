package dev.weir.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.gateway.store.Unanswerable;
import java.io.IOException;

/** A refusal: a status, a code for programs, and a message that tells a person what to change. */
final class Problem extends RuntimeException {

  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;

  Problem(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  static Problem badRequest(String message) {
    return new Problem(400, "bad_request", message);
  }

  static Problem forbidden(String message) {
    return new Problem(403, "forbidden", message);
  }

  static Problem notFound(String message) {
    return new Problem(404, "not_found", message);
  }

  static Problem catchingUp(String message) {
    return new Problem(503, "catching_up", message);
  }

  static Problem busy(String message) {
    return new Problem(503, "busy", message);
  }

  static Problem of(Unanswerable cause) {
    return switch (cause.why()) {
      case CATCHING_UP -> catchingUp(cause.getMessage());
      case FORGOTTEN -> new Problem(410, "too_old", cause.getMessage());
    };
  }

  int status() {
    return status;
  }

  void write(JsonGenerator out) throws IOException {
    out.writeStartObject();
    out.writeStringField("error", code);
    out.writeStringField("message", getMessage());
    out.writeEndObject();
  }
}
