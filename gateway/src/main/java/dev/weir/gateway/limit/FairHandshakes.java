package dev.weir.gateway.limit;

import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * TLS whose handshakes have threads of their own, at which addresses take turns. A handshake costs
 * far more to answer than to begin, so a flood of them would otherwise take all of the server's
 * threads.
 */
public final class FairHandshakes extends SslConnectionFactory {

  private final FairRequestExecutor handshakes = new FairRequestExecutor("weir-tls", 4, 8000);

  public FairHandshakes(SslContextFactory.Server keys, String nextProtocol) {
    super(keys, nextProtocol);
  }

  @Override
  protected SslConnection newSslConnection(
      Connector connector, EndPoint endPoint, SSLEngine engine) {
    return new FairConnection(connector, endPoint, engine);
  }

  private final class FairConnection extends SslConnection {

    private volatile boolean isEstablished;

    FairConnection(Connector connector, EndPoint endPoint, SSLEngine engine) {
      super(
          connector.getByteBufferPool(),
          connector.getExecutor(),
          FairHandshakes.this.getSslContextFactory(),
          endPoint,
          engine);
      addHandshakeListener(
          new SslHandshakeListener() {
            @Override
            public void handshakeSucceeded(SslHandshakeListener.Event event) {
              isEstablished = true;
            }
          });
    }

    @Override
    public void onFillable() {
      if (isEstablished) {
        super.onFillable();
      } else {
        handshakes.submit(
            ConnectionLimiter.addressOf(this),
            super::onFillable,
            () -> ConnectionLimiter.cut(this));
      }
    }
  }

  @Override
  protected void doStart() throws Exception {
    super.doStart();
    handshakes.start();
  }

  @Override
  protected void doStop() throws Exception {
    handshakes.close();
    super.doStop();
  }
}
