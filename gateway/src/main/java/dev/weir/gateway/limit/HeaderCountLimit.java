package dev.weir.gateway.limit;

import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * HTTP/1.1 with a limit on the number of headers. Jetty limits only their size, but 16 KiB of tiny
 * headers become twenty times as much heap, which a half-sent request then holds.
 */
public final class HeaderCountLimit extends HttpConnectionFactory {

  public static final int MOST_HEADERS = 100;

  public HeaderCountLimit(HttpConfiguration configuration) {
    super(configuration);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint endPoint) {
    return configure(
        new CountingConnection(getHttpConfiguration(), connector, endPoint), connector, endPoint);
  }

  /** Whether a client has sent more before the answer to its request. No browser does. */
  public static boolean isPipelining(Connection connection) {
    return connection instanceof HttpConnection http && !http.isRequestBufferEmpty();
  }

  private static final class CountingConnection extends HttpConnection {

    CountingConnection(HttpConfiguration configuration, Connector connector, EndPoint endPoint) {
      super(configuration, connector, endPoint);
    }

    @Override
    protected RequestHandler newRequestHandler() {
      return new RequestHandler() {
        private int headers;

        @Override
        public void messageBegin() {
          headers = 0;
          super.messageBegin();
        }

        @Override
        public void parsedHeader(HttpField field) {
          if (++headers > MOST_HEADERS) {
            throw new HttpException.RuntimeException(
                HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431);
          }
          super.parsedHeader(field);
        }
      };
    }
  }
}
