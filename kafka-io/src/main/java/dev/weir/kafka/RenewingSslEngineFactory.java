package dev.weir.kafka;

import java.security.KeyStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's own TLS, with the key and trust stores read again for a new connection if their files
 * have changed. Kafka's clients read them only once, and so outlive their certificates.
 */
public final class RenewingSslEngineFactory implements SslEngineFactory {
  private static final Logger LOG = LoggerFactory.getLogger(RenewingSslEngineFactory.class);

  private Map<String, Object> settings;
  private volatile DefaultSslEngineFactory loaded;

  @Override
  public synchronized void configure(Map<String, ?> given) {
    settings = new HashMap<>(given);
    load();
  }

  private void load() {
    DefaultSslEngineFactory fresh = new DefaultSslEngineFactory();
    fresh.configure(settings);
    loaded = fresh;
  }

  @Override
  public synchronized SSLEngine createClientSslEngine(
      String host, int port, String identification) {
    if (loaded.shouldBeRebuilt(settings)) {
      try {
        load();
      } catch (KafkaException halfWritten) {
        LOG.warn(
            "A changed TLS store cannot be read, so the old one is used: {}",
            halfWritten.getMessage());
      }
    }
    return loaded.createClientSslEngine(host, port, identification);
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    return loaded.createServerSslEngine(host, port);
  }

  @Override
  public boolean shouldBeRebuilt(Map<String, Object> next) {
    return loaded.shouldBeRebuilt(next);
  }

  @Override
  public Set<String> reconfigurableConfigs() {
    return loaded.reconfigurableConfigs();
  }

  @Override
  public KeyStore keystore() {
    return loaded.keystore();
  }

  @Override
  public KeyStore truststore() {
    return loaded.truststore();
  }

  @Override
  public void close() {
    if (loaded != null) {
      loaded.close();
    }
  }
}
