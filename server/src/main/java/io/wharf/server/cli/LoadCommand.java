package io.wharf.server.cli;

import io.wharf.data.TimeZones;
import io.wharf.server.UsageException;
import io.wharf.server.load.CsvDialect;
import io.wharf.server.load.FileLoader;
import io.wharf.server.load.SourceFile;
import io.wharf.server.load.TimeOptions;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.ClusterLayout;
import io.wharf.server.local.LocalNode;
import io.wharf.server.node.ComputeNode;
import java.io.Console;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wharf load}. */
@Command(name = "load", description = "Loads CSV and Parquet files into an existing table, all or nothing.")
final class LoadCommand implements Callable<Integer> {
    private static final int BAR_WIDTH = 40;

    private static final class Target {
        @Option(
                names = "--dir",
                paramLabel = "DIR",
                description = "The directory of a local cluster. Its etl group does the work, if it has one.")
        private @Nullable Path clusterDirectory;

        @Option(
                names = "--server",
                paramLabel = "HOST:PORT",
                description = "Any compute node. The password comes from PGPASSWORD or ~/.pgpass.")
        private @Nullable String server;
    }

    @ArgGroup(multiplicity = "1")
    private Target target = new Target();

    @Option(names = "--user", description = "The role for --server. Default: ${DEFAULT-VALUE}.")
    private String user = ComputeNode.ADMIN_USER;

    @Option(names = "--database", description = "Default: ${DEFAULT-VALUE}.")
    private String database = ComputeNode.INITIAL_DATABASE;

    @Option(names = "--table", required = true, description = "The table. The files' column names select its columns.")
    private String table = "";

    @Option(names = "--skip-column", paramLabel = "NAME", description = "A column of the files to ignore. Repeatable.")
    private List<String> skippedColumns = new ArrayList<>();

    @Option(names = "--encoding", description = "The encoding of CSV files. Default: ${DEFAULT-VALUE}.")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read CSV dates such as 01/02/2024.")
    private CsvDialect.@Nullable DateOrder dateOrder;

    @Option(
            names = "--decimal-mark",
            paramLabel = "point|comma",
            description = "How to read CSV numbers such as 1,234. It also allows thousands separators.")
    private CsvDialect.@Nullable DecimalMark decimalMark;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of timestamptz values without an offset. Default: ${DEFAULT-VALUE}.")
    private String timeZone = "UTC";

    @Option(
            names = "--round-nanoseconds",
            description = "Round Parquet times to microseconds, instead of refusing finer ones.")
    private boolean roundsNanoseconds;

    @Parameters(
            arity = "1..*",
            paramLabel = "PATH",
            description =
                    "A Parquet file, a CSV file with a header (optionally gzipped), or a directory of such files.")
    private List<Path> paths = List.of();

    @Override
    public Integer call() throws IOException {
        List<SourceFile> files = new ArrayList<>();
        for (Path path : paths) {
            files.addAll(SourceFile.findFiles(path));
        }
        try (Connection connection = openConnection()) {
            setTimeZone(connection);
            connection.setAutoCommit(false);
            FileLoader loader = new FileLoader(
                    connection,
                    table,
                    skippedColumns,
                    new CsvDialect(encoding, dateOrder, decimalMark),
                    new TimeOptions(TimeZones.parseZone(timeZone), roundsNanoseconds));
            long rowCount;
            try {
                rowCount = loader.loadFiles(
                        files, (file, fraction) -> printProgress(formatBar(fraction) + " " + file.getFileName()));
            } finally {
                printProgress("");
            }
            connection.commit();
            System.out.printf("Loaded %,d rows into %s.%n", rowCount, table);
            return 0;
        } catch (SQLException exception) {
            throw new UsageException(exception.getMessage() + " (SQLSTATE " + exception.getSQLState() + ")", exception);
        }
    }

    /** Replaces the zone of this machine, which the driver sends, so that a file loads alike on every machine. */
    private void setTimeZone(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("SELECT set_config('TimeZone', ?, false)")) {
            statement.setString(1, timeZone);
            statement.execute();
        }
    }

    private Connection openConnection() throws IOException, SQLException {
        String path = "/" + URLEncoder.encode(database, StandardCharsets.UTF_8);
        if (target.clusterDirectory == null) {
            return DriverManager.getConnection(
                    "jdbc:postgresql://" + target.server + path, user, System.getenv("PGPASSWORD"));
        }
        ClusterLayout layout = new ClusterDirectory(target.clusterDirectory).readLayout();
        LocalNode node = layout.nodes().stream()
                .filter(LocalNode::isCompute)
                .max(Comparator.comparing(candidate -> candidate.group().equals("etl")))
                .orElseThrow();
        return DriverManager.getConnection(
                "jdbc:postgresql://" + node.host() + ":" + node.sqlPort() + path, layout.user(), layout.password());
    }

    private static String formatBar(double fraction) {
        int filledWidth = (int) (Math.min(fraction, 1) * BAR_WIDTH);
        return "[%s%s] %3.0f%%".formatted("#".repeat(filledWidth), " ".repeat(BAR_WIDTH - filledWidth), fraction * 100);
    }

    /** Replaces the terminal's current line. It prints nothing if the output is redirected. */
    private static void printProgress(String text) {
        Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .ifPresent(console ->
                        console.writer().append("\r\033[K").append(text).flush());
    }
}
