package dev.weir.lab.bench;

import static dev.weir.lab.firehose.ValueFormat.JSON;

import dev.weir.lab.firehose.ValueFormat;
import java.util.List;
import java.util.Locale;

/** The inputs of {@code weir bench inputs}. All are read by the pacing job. */
enum InputKind {
  SPREAD(950_000, 800_000, JSON, "--keys=spread --campaigns=820"),
  HASHED(1_500_000, 1_350_000, JSON, "--keys=hashed --campaigns=41"),
  EXACT(950_000, 780_000, JSON, "--keys=hashed --campaigns=41"),
  NO_KEYS(850_000, 700_000, JSON, "--keys=none --campaigns=41"),
  NESTED_PRICE(1_400_000, 620_000, ValueFormat.NESTED_PRICE, "--keys=hashed --campaigns=41"),
  PROTOBUF(1_250_000, 230_000, ValueFormat.PROTOBUF, "--keys=hashed --campaigns=41"),
  AVRO(1_250_000, 620_000, ValueFormat.AVRO, "--keys=hashed --campaigns=41"),
  GZIP(820_000, 440_000, JSON, "--keys=hashed --campaigns=41 --compression=gzip"),
  /** A producer's default batches, read over TLS. */
  DEFAULTS(330_000, 330_000, JSON, "--keys=none --campaigns=41 --compression=none --batch=33"),
  MANY_SHAPES(480_000, 180_000, ValueFormat.MANY_SHAPES, "--keys=hashed --campaigns=41"),
  LARGE(200_000, 100_000, ValueFormat.LARGE, "--keys=none --campaigns=41 --batch=100"),
  SMALL_BATCHES(100_000, 100_000, JSON, "--keys=hashed --campaigns=41 --batch=5");

  // Events a second that nearly fill one core with AVX2: of this version, and of the release before
  // it.
  final int rate;
  final int olderRate;
  final ValueFormat values;
  private final String load;

  InputKind(int rate, int olderRate, ValueFormat values, String load) {
    this.rate = rate;
    this.olderRate = olderRate;
    this.values = values;
    this.load = load;
  }

  /** The options that make a pump send it. */
  List<String> load() {
    return List.of((load + " --values=" + values).split(" "));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
