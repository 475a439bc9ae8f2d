package dev.weir.engine;

import dev.weir.core.job.Job;
import dev.weir.kafka.KafkaSettings;
import java.util.concurrent.CompletableFuture;

/**
 * What it takes to open an {@link InputSource}.
 *
 * @param node a name for the process, which its cuts carry
 * @param failure is completed, exceptionally, if cutting cannot go on
 */
public record InputSetup(
    KafkaSettings kafka,
    Job job,
    JobManifest manifest,
    LogClock clock,
    InputSettingsWatcher settings,
    String node,
    CompletableFuture<Void> failure) {}
