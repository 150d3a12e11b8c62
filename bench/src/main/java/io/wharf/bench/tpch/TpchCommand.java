package io.wharf.bench.tpch;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.trino.tpch.TpchTable;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.DuckDbPeer;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.QueryAnswer;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.WorkloadCommand;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The 22 queries of TPC-H, warm. DuckDB on Parquet files gives the expected answers and the times to compare with. */
@Command(name = "tpch", description = "Runs the 22 TPC-H queries, and compares their answers and times with DuckDB's.")
public final class TpchCommand extends WorkloadCommand {
    /** @param generalSeconds the time with {@code enable_local_executor} off, so that no cached partial aggregate helps */
    private record Timing(
            double seconds, double generalSeconds, double duckdbSeconds, double ratio, double generalRatio) {
        Timing(double seconds, double generalSeconds, double duckdbSeconds) {
            this(seconds, generalSeconds, duckdbSeconds, seconds / duckdbSeconds, generalSeconds / duckdbSeconds);
        }

        Timing addTiming(Timing other) {
            return new Timing(
                    seconds + other.seconds,
                    generalSeconds + other.generalSeconds,
                    duckdbSeconds + other.duckdbSeconds);
        }
    }

    private static final String DATABASE = "bench_tpch";
    private static final int QUERY_COUNT = 22;
    private static final Splitter STATEMENT_SPLITTER =
            Splitter.on(';').trimResults().omitEmptyStrings();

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
                Client client = new Client(run.target(), Group.SCIENCE, DATABASE);
                Client generalClient = new Client(run.target(), Group.SCIENCE, DATABASE)) {
            TpchTables.loadTables(run, DATABASE, duckDb, scaleFactor);
            if (!run.target().isPostgres()) {
                generalClient.executeStatements("SET enable_local_executor = off");
            }
            run.printProgress("Running the queries");
            Map<String, List<String>> tpchQueries = new LinkedHashMap<>();
            for (int number = 1; number <= QUERY_COUNT; number++) {
                tpchQueries.put("q" + number, readStatements("q" + number));
            }
            List<Client> clients = List.of(client, generalClient);
            timeQueries(run, "queries", tpchQueries, clients, duckDb);
            timeQueries(run, "other_queries", readAnalyticQueries(), clients, duckDb);
        }
    }

    private void timeQueries(
            Run run, String tableName, Map<String, List<String>> queries, List<Client> clients, DuckDbPeer duckDb) {
        List<Timing> timings = new ArrayList<>();
        queries.forEach((name, statements) -> {
            try {
                timings.add(timeQuery(run, name, statements, clients, duckDb));
                run.report().addRow(tableName, name, timings.getLast());
            } catch (SQLException exception) {
                run.findings().reportFailure(name, exception.getSQLState() + " " + exception.getMessage());
            }
        });
        timings.stream()
                .reduce(Timing::addTiming)
                .ifPresent(total -> run.report().addRow(tableName, "total of " + timings.size(), total));
    }

    private Timing timeQuery(Run run, String name, List<String> statements, List<Client> clients, DuckDbPeer duckDb)
            throws SQLException {
        for (String setup : statements.subList(0, statements.size() - 1)) {
            clients.getFirst().executeStatements(setup);
            duckDb.executeStatement(setup);
        }
        String sql = statements.getLast();
        double[][] seconds = new double[clients.size()][repetitionCount + 1];
        double[] duckDbSeconds = new double[repetitionCount + 1];
        for (int repetition = 0; repetition <= repetitionCount; repetition++) {
            long startTime = Clock.getNanos();
            QueryAnswer expected = QueryAnswer.runQuery(duckDb.getConnection(), sql);
            duckDbSeconds[repetition] = Clock.getSecondsSince(startTime);
            for (int index = 0; index < clients.size(); index++) {
                startTime = Clock.getNanos();
                QueryAnswer actual =
                        clients.get(index).sendRequest(connection -> QueryAnswer.runQuery(connection, sql));
                seconds[index][repetition] = Clock.getSecondsSince(startTime);
                run.findings().reportAnswer(name, actual.findDifference(expected));
            }
        }
        return new Timing(findWarmMedian(seconds[0]), findWarmMedian(seconds[1]), findWarmMedian(duckDbSeconds));
    }

    /** Reads the queries of other kinds than TPC-H has. A comment names each. */
    private static Map<String, List<String>> readAnalyticQueries() throws IOException {
        String text =
                Resources.toString(Resources.getResource(TpchCommand.class, "analytic.sql"), StandardCharsets.UTF_8);
        Map<String, List<String>> queries = new LinkedHashMap<>();
        for (String query : STATEMENT_SPLITTER.split(text)) {
            queries.put(query.substring("-- ".length(), query.indexOf('\n')), List.of(query));
        }
        return queries;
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
        return STATEMENT_SPLITTER.splitToList(portableText);
    }

    private static double findWarmMedian(double[] seconds) {
        return Arrays.stream(seconds).skip(1).sorted().toArray()[(seconds.length - 1) / 2];
    }
}
