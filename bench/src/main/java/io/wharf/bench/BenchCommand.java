package io.wharf.bench;

import io.wharf.bench.faults.FaultsCommand;
import io.wharf.bench.mixed.MixedCommand;
import io.wharf.bench.mixed.ReadsCommand;
import io.wharf.bench.overload.OverloadCommand;
import io.wharf.bench.tpcds.TpcdsCommand;
import io.wharf.bench.tpch.TpchCommand;
import io.wharf.bench.writes.CommitsCommand;
import io.wharf.bench.writes.CopyCommand;
import io.wharf.bench.writes.MergeCommand;
import picocli.CommandLine.Command;

/** The {@code wharf bench} command. Its workloads send SQL through JDBC, so all but {@code faults} run on PostgreSQL too. */
@Command(
        name = "bench",
        description = "Runs a workload against Wharf or PostgreSQL and checks its answers.",
        mixinStandardHelpOptions = true,
        subcommands = {
            MixedCommand.class,
            ReadsCommand.class,
            MergeCommand.class,
            CommitsCommand.class,
            CopyCommand.class,
            TpchCommand.class,
            TpcdsCommand.class,
            OverloadCommand.class,
            FaultsCommand.class
        })
public final class BenchCommand {}
