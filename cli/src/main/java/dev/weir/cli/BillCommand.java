package dev.weir.cli;

import dev.weir.cli.bill.BillFromResults;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "bill",
    description =
        "Print what recount would, from exact results, and read the log only for the rest.")
final class BillCommand implements Callable<Integer> {

  @Mixin private BillOptions options = new BillOptions();

  @Override
  public Integer call() {
    return options.print(
        (kafka, history, bill) -> new BillFromResults(kafka, history, bill, System.err).totals());
  }
}
