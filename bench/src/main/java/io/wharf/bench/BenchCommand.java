package io.wharf.bench;

import io.wharf.bench.mixed.MixedCommand;
import picocli.CommandLine.Command;

/** The {@code wharf bench} command. Its workloads use only JDBC, so each runs on Wharf and on PostgreSQL. */
@Command(
        name = "bench",
        description = "Runs a workload against Wharf or PostgreSQL and checks its answers.",
        mixinStandardHelpOptions = true,
        subcommands = {MixedCommand.class})
public final class BenchCommand {}
