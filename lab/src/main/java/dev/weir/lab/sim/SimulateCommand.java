package dev.weir.lab.sim;

import dev.weir.lab.sim.study.FaultStudy;

import dev.weir.lab.sim.study.CoverageStudy;
import picocli.CommandLine.Command;

/** The studies that need no Kafka and no real time. */
@Command(
    name = "simulate",
    description = "Run the real readers, controller and mergers on a virtual clock.",
    subcommands = {FaultStudy.class, CoverageStudy.class})
public final class SimulateCommand {}
