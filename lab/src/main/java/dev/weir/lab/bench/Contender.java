package dev.weir.lab.bench;

import java.util.Arrays;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * An engine and the CPU that it is given: {@code amount} times the {@code unit}.
 *
 * @param name as it was written, such as {@code weir:60%}
 */
record Contender(String name, EngineKind engine, double amount, Unit unit) {

  /** What a CPU budget is counted in. The last two take a trial to find out. */
  enum Unit {
    CPUS,
    /** Whole cores that are more than the engine needs to be exact through the burst. */
    AMPLE,
    /** What {@code weir run --exact} uses during the burst. */
    EXACT_IN_BURST,
    /** What Flink uses at normal load. */
    FLINK_AT_NORMAL
  }

  /** Reads {@code exact}, {@code weir:0.8}, {@code weir:60%} or {@code weir:flink}. */
  static Contender parse(String text) {
    String[] parts = text.split(":", -1);
    String engineName = parts[0].replaceFirst("^checkout/.*", "checkout");
    var engine =
        Arrays.stream(EngineKind.values()).filter(e -> e.toString().equals(engineName)).findAny();
    if (engine.isPresent() && parts.length == 1) {
      return new Contender(text, engine.get(), 1, Unit.AMPLE);
    }
    if (engine.isEmpty() || parts.length != 2 || !parts[1].matches("flink|\\d*\\.?\\d+%?")) {
      throw new TypeConversionException(
          "'%s' is not ENGINE:CPUS, such as weir:0.8 or weir:60%%. The engines are %s."
              .formatted(text, Arrays.toString(EngineKind.values())));
    }
    if (parts[1].equals("flink")) {
      return new Contender(text, engine.get(), 1, Unit.FLINK_AT_NORMAL);
    }
    double amount = Double.parseDouble(parts[1].replace("%", ""));
    return parts[1].endsWith("%")
        ? new Contender(text, engine.get(), amount / 100, Unit.EXACT_IN_BURST)
        : new Contender(text, engine.get(), amount, Unit.CPUS);
  }

  /** The same budget in CPUs, rounded down so that "at most 60%" stays true. */
  Contender inCpus(double cpusPerUnit) {
    return new Contender(
        name, engine, Math.floor(100 * amount * cpusPerUnit + 1e-9) / 100, Unit.CPUS);
  }

  /** For {@code checkout/NAME}, the folder's name. Otherwise it is empty. */
  String subfolder() {
    return name.replaceFirst("^[^/:]*/?", "").replaceFirst(":.*", "");
  }

  double cpus() {
    if (unit != Unit.CPUS) {
      throw new IllegalStateException(name + " has not been turned into CPUs");
    }
    return amount;
  }

  int cores() {
    return (int) Math.ceil(cpus());
  }

  static final class Converter implements ITypeConverter<Contender> {
    @Override
    public Contender convert(String text) {
      return parse(text);
    }
  }
}
