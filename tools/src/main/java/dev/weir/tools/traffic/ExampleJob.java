package dev.weir.tools.traffic;

import java.util.Locale;

/** The jobs in {@code examples/} that the generator has events for. */
public enum ExampleJob {
  PACING("impressions"),
  PACING_SOURCES("impressions"),
  YAHOO("ad_events"),
  ACCESS_LOG("access_log"),
  CDN("requests");

  private final String topic;

  ExampleJob(String topic) {
    this.topic = topic;
  }

  /** The topic that its job reads. */
  public String topic() {
    return topic;
  }

  public boolean isPacing() {
    return this == PACING || this == PACING_SOURCES;
  }

  /** Only the pacing job's records have keys, and heed the scenarios that shape an event. */
  public TrafficRecordEncoder writer(Traffic traffic) {
    return switch (this) {
      case PACING, PACING_SOURCES -> new EventWriter(traffic);
      case YAHOO -> new YahooEventWriter();
      case ACCESS_LOG -> new AccessLogWriter();
      case CDN -> new CdnLogWriter();
    };
  }

  /** The name on the command line, and of its job file. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
