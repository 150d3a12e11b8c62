package io.wharf.server.cli;

import io.wharf.bench.BenchCommand;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wharf demo}. */
@Command(name = "demo", description = "Starts a local cluster and runs the main job on it, sized to this machine.")
final class DemoCommand implements Callable<Integer> {
    /** The full reference load is sized for this many cores, the load generator's included. */
    private static final int FULL_LOAD_CORE_COUNT = 16;

    /** The heartbeats, compilers and scans of the cluster's processes take this many cores at any load. */
    private static final double FIXED_CORE_COUNT = 1.25;

    /** With fewer cores, the optimizing compilers of nine JVMs take a third of the CPU for the whole of so short a run. */
    private static final int MIN_OPTIMIZING_CORE_COUNT = 8;

    private static final double MIN_LOAD_FRACTION = 0.01;
    private static final int FULL_ROW_COUNT = 10_000_000;
    private static final int FULL_MERGE_ROW_COUNT = 500_000;
    private static final int FULL_CONNECTION_COUNT = 2000;

    @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's directory. Default: ${DEFAULT-VALUE}.")
    private Path path = Path.of(".wharf", "demo");

    @Option(names = "--base-port", paramLabel = "N", description = "As for cluster start.")
    private @Nullable Integer basePort;

    @Option(names = "--stop", description = "Stop the cluster at the end, instead of leaving it running to explore.")
    private boolean stop;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        LocalCluster cluster = new LocalCluster(directory);
        System.out.println("Starting a cluster in " + directory.path());
        int coreCount = Runtime.getRuntime().availableProcessors();
        cluster.startCluster(
                basePort,
                coreCount < MIN_OPTIMIZING_CORE_COUNT && !directory.hasCluster()
                        ? writeSmallMachineConfiguration()
                        : null);
        String stopCommand = "bin/wharf cluster stop --dir '" + directory.path() + "'";
        if (!stop) {
            System.out.println("It keeps running until: " + stopCommand);
        }

        double fraction = computeLoadFraction(coreCount);
        System.out.printf(
                "Running %.0f%% of the reference load, for %d cores: ingest and dashboards on one table, while another group merges into it.%n",
                fraction * 100, coreCount);
        int exitCode = new CommandLine(new BenchCommand())
                .execute(
                        "mixed",
                        "--profile=baseline",
                        "--dir=" + directory.path(),
                        "--multiple=" + fraction,
                        "--rows=" + (int) (FULL_ROW_COUNT * fraction),
                        "--merge-rows=" + (int) (FULL_MERGE_ROW_COUNT * fraction),
                        "--connections=" + (int) (FULL_CONNECTION_COUNT * fraction),
                        "--scans=1",
                        "--other-databases=3",
                        "--warmup-seconds=20",
                        "--before-seconds=10",
                        "--after-seconds=10",
                        "--bursts=0",
                        "--closed-loop-seconds=0");

        System.out.println();
        if (stop) {
            cluster.stopCluster();
        } else {
            System.out.println("The cluster is still running, and the job's tables are in the database bench_mixed.");
            ClusterCommand.printConnectionCommands(
                    new PrintWriter(System.out, true, Charset.defaultCharset()),
                    directory,
                    directory.readLayout().nodes(),
                    "bench_mixed");
            System.out.println("Stop it with:\n  " + stopCommand);
        }
        return exitCode;
    }

    static double computeLoadFraction(int coreCount) {
        return Math.clamp(
                (coreCount - FIXED_CORE_COUNT) / (FULL_LOAD_CORE_COUNT - FIXED_CORE_COUNT), MIN_LOAD_FRACTION, 1);
    }

    private static Path writeSmallMachineConfiguration() throws IOException {
        Path file = Files.createTempFile("wharf-demo", ".toml");
        file.toFile().deleteOnExit();
        return Files.writeString(file, "local.group_defaults.java_options = ['-XX:TieredStopAtLevel=1']");
    }
}
