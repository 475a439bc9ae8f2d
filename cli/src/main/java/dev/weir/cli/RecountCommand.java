package dev.weir.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "recount",
    description = "Compute past windows exactly from the log, and print their totals as CSV.",
    footer =
        "It waits for a window that is still open. If it cannot be exact it prints no "
            + "totals, says why, and exits 1.")
final class RecountCommand implements Callable<Integer> {

  @Mixin private BillOptions options = new BillOptions();

  @Override
  public Integer call() {
    return options.print((kafka, history, bill) -> bill.recount(kafka));
  }
}
