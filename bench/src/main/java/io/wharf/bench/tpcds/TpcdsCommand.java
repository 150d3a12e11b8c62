package io.wharf.bench.tpcds;

import com.google.common.math.Quantiles;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.DuckDbPeer;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.QueryAnswer;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.WorkloadCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The 99 queries of TPC-DS, warm and without summaries. DuckDB on Parquet files gives the expected answers and the times to compare with. */
@Command(
        name = "tpcds",
        description = "Runs the 99 TPC-DS queries, and compares their answers and times with DuckDB's.")
public final class TpcdsCommand extends WorkloadCommand {
    private record Timing(double seconds, double duckdbSeconds, double ratio) {
        Timing(double seconds, double duckdbSeconds) {
            this(seconds, duckdbSeconds, seconds / duckdbSeconds);
        }
    }

    private static final String DATABASE = "bench_tpcds";

    @Option(
            names = "--queries",
            required = true,
            description = "The test jar of Spark SQL, which has the queries. See docs/benchmarks.md.")
    private Path queryJar = Path.of("");

    @Option(names = "--scale-factor", description = "The size of the data; 1 is about 1 GB of text.")
    private double scaleFactor = 1;

    @Option(
            names = "--repetitions",
            description = "The number of timed runs of each query, after one that is not timed. The median counts.")
    private int repetitionCount = 3;

    @Override
    protected void validateOptions() {
        requireOption(
                scaleFactor >= 1 && repetitionCount > 0,
                "--scale-factor must be at least 1, and --repetitions positive");
        requireOption(
                Files.isRegularFile(queryJar) && queryJar.toString().endsWith(".jar"),
                "--queries must be a jar file, but was " + queryJar);
    }

    @Override
    protected void runWorkload(Run run) throws SQLException, IOException {
        run.report().addValue("scale_factor", scaleFactor);
        Map<String, String> queries = TpcdsQueries.readQueries(queryJar);
        try (DuckDbPeer duckDb = new DuckDbPeer();
                Client client = new Client(run.target(), Group.SCIENCE, DATABASE)) {
            TpcdsTables.loadTables(run, DATABASE, duckDb, scaleFactor);
            duckDb.executeStatement("SET integer_division = true");
            if (!run.target().isPostgres()) {
                client.executeStatements("SET enable_local_executor = off");
            }
            run.printProgress("Running the queries");
            List<Timing> timings = new ArrayList<>();
            queries.forEach((name, sql) -> {
                try {
                    timings.add(timeQuery(run, name, sql, client, duckDb));
                    run.report().addRow("queries", name, timings.getLast());
                } catch (SQLException exception) {
                    run.findings().reportFailure(name, exception.getSQLState() + " " + exception.getMessage());
                }
            });
            run.report()
                    .addRow(
                            "queries",
                            "total of " + timings.size(),
                            new Timing(
                                    timings.stream()
                                            .mapToDouble(Timing::seconds)
                                            .sum(),
                                    timings.stream()
                                            .mapToDouble(Timing::duckdbSeconds)
                                            .sum()));
        }
    }

    private Timing timeQuery(Run run, String name, String originalSql, Client client, DuckDbPeer duckDb)
            throws SQLException {
        String sql;
        try (PreparedStatement statement = duckDb.getConnection().prepareStatement(originalSql)) {
            sql = TpcdsQueries.breakTies(originalSql, statement.getMetaData().getColumnCount());
        }
        List<Double> seconds = new ArrayList<>();
        List<Double> duckDbSeconds = new ArrayList<>();
        for (int repetition = 0; repetition <= repetitionCount; repetition++) {
            long startTime = Clock.getNanos();
            QueryAnswer expected = QueryAnswer.runQuery(duckDb.getConnection(), sql);
            duckDbSeconds.add(Clock.getSecondsSince(startTime));
            startTime = Clock.getNanos();
            QueryAnswer actual = client.sendRequest(connection -> QueryAnswer.runQuery(connection, sql));
            seconds.add(Clock.getSecondsSince(startTime));
            run.findings().reportAnswer(name, actual.findDifference(expected));
        }
        return new Timing(findWarmMedian(seconds), findWarmMedian(duckDbSeconds));
    }

    private static double findWarmMedian(List<Double> seconds) {
        return Quantiles.median().compute(seconds.subList(1, seconds.size()));
    }
}
