package io.wharf.bench.mixed;

import com.google.common.collect.Lists;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.ServerCpu;
import io.wharf.bench.harness.Traffic;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Runs the ingest and the dashboards of a {@link Traffic} at their rates, and reports their windows. */
public final class OpenLoop implements AutoCloseable {
    /** The options of the load. */
    public static final class Options {
        public static final String LIMITS =
                "--multiple, --query-factor, --connections and --dashboard-rows must be positive";

        @Option(
                names = "--multiple",
                description = "The multiple of 50,000 rows/s of ingest and 2,000 dashboard queries/s.")
        private double multiple = 1;

        @Option(names = "--query-factor", description = "Multiplies only the rate of dashboard queries.")
        private double queryFactor = 1;

        @Option(names = "--connections", description = "The number of dashboard connections.")
        private int connectionCount = 2000;

        @Option(names = "--warmup-seconds", description = "How long the load runs before it is measured.")
        private int warmupSeconds = 20;

        @Option(
                names = "--dashboard-rows",
                description =
                        "How many of the newest rows the dashboards' lookups reach, except in the reference profile.")
        private int dashboardRowCount = Integer.MAX_VALUE;

        public boolean isValid() {
            return multiple > 0
                    && queryFactor > 0
                    && dashboardRowCount > 0
                    && connectionCount > 0
                    && warmupSeconds >= 0;
        }

        double getMultiple() {
            return multiple;
        }

        void setMultiple(double multiple) {
            this.multiple = multiple;
        }

        int getWarmupSeconds() {
            return warmupSeconds;
        }

        int getDashboardRowCount() {
            return dashboardRowCount;
        }

        public int getConnectionCount() {
            return connectionCount;
        }
    }

    /** Each quotient holds all of the node's CPU time. */
    private record NodeCpu(double cores, double microsPerRow, double microsPerQuery) {}

    private static final double ROWS_PER_SECOND = 50_000;
    private static final double QUERIES_PER_SECOND = 2000;

    private final Run run;
    private final Options options;
    private final Traffic traffic;
    private final List<Load> ingestLoads = new ArrayList<>();
    private final List<Load> dashboardLoads = new ArrayList<>();

    /** The open loop starts at a whole second of {@link Clock}, the unit in which latencies are recorded. */
    private long startSecond;

    private long endSecond;

    public OpenLoop(Run run, Options options, Traffic traffic) {
        this.run = run;
        this.options = options;
        this.traffic = traffic;
        run.report().addValue("load_multiple", options.multiple);
        run.report().addValue("dashboard_connections", options.connectionCount);
    }

    public List<LatencyRecorder> getRecorders() {
        return List.of(traffic.getIngestRecorder(), traffic.getDashboardRecorder());
    }

    /** Starts ingest and the open-loop dashboards, and returns after the warm-up. */
    public void startLoads() {
        run.printProgress("Warming up at %,.0f rows/s and %,.0f queries/s"
                .formatted(
                        options.multiple * ROWS_PER_SECOND,
                        options.multiple * options.queryFactor * QUERIES_PER_SECOND));
        startSecond = Clock.getSeconds() + 1;
        Clock.sleep(Duration.ofSeconds(startSecond).minusNanos(Clock.getNanos()));
        run.target()
                .findUptime()
                .ifPresent(uptime -> run.report().addValue("uptime_at_warmup_seconds", uptime.toSeconds()));
        ingestLoads.addAll(traffic.startIngest(options.multiple * ROWS_PER_SECOND));
        dashboardLoads.add(traffic.startDashboards(
                Schedule.createPoisson(options.multiple * options.queryFactor * QUERIES_PER_SECOND, run.seed())));
        Clock.sleep(Duration.ofSeconds(options.warmupSeconds));
        traffic.startMeasurement();
    }

    /** Returns the time since the start of the warm-up. */
    public long getElapsedSeconds() {
        return Clock.getSeconds() - startSecond;
    }

    /** Reports each window of the open loop, from the start of the warm-up. Requires that the load has stopped. */
    public void reportWindows() {
        List<LatencyRecorder.Window> writes = traffic.getIngestRecorder().listWindows(startSecond, endSecond);
        List<LatencyRecorder.Window> reads = traffic.getDashboardRecorder().listWindows(startSecond, endSecond);
        run.report().addSeries("from_second", Lists.transform(writes, window -> window.startSecond() - startSecond));
        run.report().addSeries("ingest_p99_millis", Lists.transform(writes, LatencyRecorder.Window::p99Millis));
        run.report()
                .addSeries(
                        "ingest_requests_per_second",
                        Lists.transform(writes, LatencyRecorder.Window::responsesPerSecond));
        run.report().addSeries("dashboards_p99_millis", Lists.transform(reads, LatencyRecorder.Window::p99Millis));
        run.report()
                .addSeries(
                        "dashboards_requests_per_second",
                        Lists.transform(reads, LatencyRecorder.Window::responsesPerSecond));
    }

    /** Reports the CPU time of each node for each offered row and query. */
    void reportCpu(ServerCpu cpu) {
        cpu.getCoreCounts().forEach((nodeId, cores) -> {
            double microsPerSecond = cores * 1e6 / options.multiple;
            run.report()
                    .addRow(
                            "server",
                            nodeId,
                            new NodeCpu(
                                    cores,
                                    microsPerSecond / ROWS_PER_SECOND,
                                    microsPerSecond / options.queryFactor / QUERIES_PER_SECOND));
        });
    }

    public void stopDashboards() {
        endSecond = Clock.getSeconds();
        Load.stopLoads(dashboardLoads);
        dashboardLoads.clear();
        traffic.stopMeasurement();
    }

    /** Stops the load, checks its answers, and compares the table with the model. */
    public void checkResults() throws SQLException {
        close();
        traffic.checkResults();
    }

    @Override
    public void close() {
        Load.stopLoads(
                Stream.concat(ingestLoads.stream(), dashboardLoads.stream()).toList());
        traffic.closeClients();
    }
}
