package io.wharf.server.cli;

import io.wharf.connectors.load.CsvDialect;
import io.wharf.connectors.load.FileLoader;
import io.wharf.connectors.load.SourceFile;
import io.wharf.connectors.load.TimeOptions;
import java.io.Console;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wharf load}. */
@Command(name = "load", description = "Loads CSV, JSON lines and Parquet files into an existing table, all or nothing.")
final class LoadCommand implements Callable<Integer> {
    private static final int BAR_WIDTH = 40;

    @Mixin
    private ConnectionOptions connectionOptions = new ConnectionOptions();

    @Option(names = "--table", required = true, description = "The table. The files' column names select its columns.")
    private String table = "";

    @Option(names = "--skip-column", paramLabel = "NAME", description = "A column of the files to ignore. Repeatable.")
    private List<String> skippedColumns = new ArrayList<>();

    @Option(names = "--encoding", description = "The encoding of CSV files. Default: ${DEFAULT-VALUE}.")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read dates such as 01/02/2024.")
    private CsvDialect.@Nullable DateOrder dateOrder;

    @Option(
            names = "--decimal-mark",
            paramLabel = "point|comma",
            description = "How to read numbers such as 1,234. It also allows thousands separators.")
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
                    "A Parquet file, a CSV file with a header or a JSON lines file (optionally compressed), or a directory of such files.")
    private List<Path> paths = List.of();

    @Override
    public Integer call() throws IOException, SQLException {
        List<SourceFile> files = new ArrayList<>();
        for (Path path : paths) {
            files.addAll(SourceFile.findFiles(path));
        }
        try (Connection connection = connectionOptions.openConnection()) {
            ZoneId sessionZone = ConnectionOptions.setTimeZone(connection, timeZone);
            connection.setAutoCommit(false);
            FileLoader loader = new FileLoader(
                    connection,
                    table,
                    skippedColumns,
                    new CsvDialect(encoding, dateOrder, decimalMark),
                    new TimeOptions(sessionZone, roundsNanoseconds));
            long rowCount;
            try {
                rowCount = loader.loadFiles(
                        files, (file, fraction) -> printProgress(formatBar(fraction) + " " + file.getFileName()));
            } finally {
                printProgress("");
            }
            commitLoad(connection);
            System.out.printf("Loaded %,d rows into %s.%n", rowCount, table);
            if (loader.getSkippedRowCount() > 0) {
                System.err.printf("Skipped %,d title lines and empty rows.%n", loader.getSkippedRowCount());
                loader.getSkippedTitles().forEach(title -> System.err.println("  " + title));
            }
            return 0;
        }
    }

    private void commitLoad(Connection connection) throws SQLException {
        try {
            connection.commit();
        } catch (SQLException error) {
            String sqlState = String.valueOf(error.getSQLState());
            if (!sqlState.startsWith("08") && !sqlState.equals("57P01") && !sqlState.equals("40003")) {
                throw error;
            }
            throw new SQLException(
                    "the rows may have been loaded, so check the table %s before you repeat the command: %s"
                            .formatted(table, error.getMessage()),
                    "40003",
                    error);
        }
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
