package dev.weir.lab.bench;

import java.util.Locale;

/** What can be measured. */
enum EngineKind {
  WEIR("Weir"),
  EXACT("Weir --exact"),
  /** Weir as it is in another folder, such as a checkout of the first version. */
  CHECKOUT("Weir, other checkout"),
  UNIFORM("Uniform shedding"),
  FLINK("Flink"),
  FLINK_FASTEST("Flink, fastest"),
  FLINK_SQL("Flink SQL");

  private final String title;

  EngineKind(String title) {
    this.title = title;
  }

  String title() {
    return title;
  }

  boolean isFlink() {
    return this == FLINK || this == FLINK_FASTEST || this == FLINK_SQL;
  }

  /** Enough cores to be exact at a rate, with room to spare but not so many that idling counts. */
  int ampleCores(double eventsPerSecond) {
    int eventsPerCore =
        switch (this) {
          case FLINK -> 125_000;
          case FLINK_SQL -> 100_000;
          case FLINK_FASTEST -> 200_000;
          case WEIR, EXACT, CHECKOUT, UNIFORM -> 500_000;
        };
    return (int) Math.ceil(eventsPerSecond / eventsPerCore);
  }

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
