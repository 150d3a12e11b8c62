package io.wharf.bench.tpch;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.trino.tpch.TpchTable;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.DuckDbPeer;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.WorkloadCommand;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The 22 queries of TPC-H, warm. DuckDB on Parquet files gives the expected answers and the times to compare with. */
@Command(name = "tpch", description = "Runs the 22 TPC-H queries, and compares their answers and times with DuckDB's.")
public final class TpchCommand extends WorkloadCommand {
    private record Timing(double seconds, double duckdbSeconds, double ratio) {
        Timing(double seconds, double duckdbSeconds) {
            this(seconds, duckdbSeconds, seconds / duckdbSeconds);
        }
    }

    private static final String DATABASE = "bench_tpch";
    private static final int QUERY_COUNT = 22;

    @Option(names = "--scale-factor", description = "The size of the data; 1 is about 1 GB of text.")
    private double scaleFactor = 1;

    @Option(
            names = "--repetitions",
            description = "The number of timed runs of each query, after one that is not timed. The median counts.")
    private int repetitionCount = 3;

    @Override
    protected void validateOptions() {
        requireOption(
                scaleFactor >= 0.01 && repetitionCount > 0,
                "--scale-factor must be at least 0.01, and --repetitions positive");
    }

    @Override
    protected void runWorkload(Run run) throws SQLException, IOException {
        run.report().addValue("scale_factor", scaleFactor);
        try (DuckDbPeer duckDb = new DuckDbPeer();
                Client client = new Client(run.target(), Group.SCIENCE, DATABASE)) {
            TpchTables.loadTables(run, DATABASE, duckDb, scaleFactor);
            run.printProgress("Running the queries");
            List<Timing> timings = new ArrayList<>();
            for (int number = 1; number <= QUERY_COUNT; number++) {
                String name = "q" + number;
                try {
                    timings.add(timeQuery(run, name, client, duckDb));
                    run.report().addRow("queries", name, timings.getLast());
                } catch (SQLException exception) {
                    run.findings().reportFailure(name, exception.getSQLState() + " " + exception.getMessage());
                }
            }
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

    private Timing timeQuery(Run run, String name, Client client, DuckDbPeer duckDb) throws SQLException, IOException {
        List<String> statements = readStatements(name);
        for (String setup : statements.subList(0, statements.size() - 1)) {
            client.executeStatements(setup);
            duckDb.executeStatement(setup);
        }
        String sql = statements.getLast();
        double[] seconds = new double[repetitionCount + 1];
        double[] duckDbSeconds = new double[repetitionCount + 1];
        for (int repetition = 0; repetition <= repetitionCount; repetition++) {
            long startTime = Clock.getNanos();
            TpchAnswer expected = TpchAnswer.runQuery(duckDb.getConnection(), sql);
            duckDbSeconds[repetition] = Clock.getSecondsSince(startTime);
            startTime = Clock.getNanos();
            TpchAnswer actual = client.sendRequest(connection -> TpchAnswer.runQuery(connection, sql));
            seconds[repetition] = Clock.getSecondsSince(startTime);
            run.findings().reportAnswer(name, actual.findDifference(expected));
        }
        return new Timing(findWarmMedian(seconds), findWarmMedian(duckDbSeconds));
    }

    /** Reads a query from the generator's library, where the fraction in q11 is that of scale factor 1. */
    private List<String> readStatements(String name) throws IOException {
        String fraction = new BigDecimal("0.0001")
                .divide(BigDecimal.valueOf(scaleFactor), new MathContext(6))
                .toPlainString();
        String text = Resources.toString(
                Resources.getResource(TpchTable.class, "queries/" + name + ".sql"), StandardCharsets.UTF_8);
        String portableText = text.replaceAll("--.*", "")
                .replaceAll("(?i)decimal '([0-9.]+)'", "$1")
                .replace("* 0.0001", "* " + fraction);
        return Splitter.on(';').trimResults().omitEmptyStrings().splitToList(portableText);
    }

    private static double findWarmMedian(double[] seconds) {
        return Arrays.stream(seconds).skip(1).sorted().toArray()[(seconds.length - 1) / 2];
    }
}
