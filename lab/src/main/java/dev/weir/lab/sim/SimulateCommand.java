package dev.weir.lab.sim;

import dev.weir.lab.sim.study.AllocationStudy;
import dev.weir.lab.sim.study.ControllerStudy;
import dev.weir.lab.sim.study.CoverageStudy;
import dev.weir.lab.sim.study.FailoverStudy;
import dev.weir.lab.sim.study.FaultStudy;
import dev.weir.lab.sim.study.FeedbackStudy;
import dev.weir.lab.sim.study.MutationStudy;
import dev.weir.lab.sim.study.ProcessStudy;
import dev.weir.lab.sim.study.RescueStudy;
import dev.weir.lab.sim.study.ScaleStudy;
import dev.weir.lab.sim.study.SkippingStudy;
import dev.weir.lab.sim.study.SparseTotalsStudy;
import dev.weir.lab.sim.study.StarvationStudy;
import dev.weir.lab.sim.study.StragglerStudy;
import dev.weir.lab.sim.study.TailsStudy;
import dev.weir.lab.sim.study.ThresholdStudy;
import dev.weir.lab.sim.study.TotalsStudy;
import dev.weir.lab.sim.study.UnreadStudy;
import picocli.CommandLine.Command;

/** The studies. But for {@code processes}, they need no Kafka and no real time. */
@Command(
    name = "simulate",
    description = "Run the real readers, controller and mergers on a virtual clock.",
    subcommands = {
      FaultStudy.class,
      FailoverStudy.class,
      RescueStudy.class,
      StragglerStudy.class,
      CoverageStudy.class,
      SkippingStudy.class,
      TailsStudy.class,
      UnreadStudy.class,
      TotalsStudy.class,
      SparseTotalsStudy.class,
      MutationStudy.class,
      ControllerStudy.class,
      ProcessStudy.class,
      StarvationStudy.class,
      FeedbackStudy.class,
      AllocationStudy.class,
      ThresholdStudy.class,
      ScaleStudy.class
    })
public final class SimulateCommand {}
