package io.wharf.server.cli;

import io.wharf.connectors.export.OutputFile;
import io.wharf.connectors.export.ParquetExporter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wharf export}. */
@Command(name = "export", description = "Writes the result of a query as a Parquet file.")
final class ExportCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connectionOptions = new ConnectionOptions();

    @Option(names = "--query", required = true, paramLabel = "SQL", description = "One read-only query.")
    private String query = "";

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The query's time zone. Default: ${DEFAULT-VALUE}.")
    private String timeZone = "UTC";

    @Option(names = "--overwrite", description = "Replace FILE if it exists.")
    private boolean overwrites;

    @Parameters(paramLabel = "FILE", description = "The Parquet file to write.")
    private Path path = Path.of("");

    @Override
    public Integer call() throws IOException, SQLException {
        try (OutputFile output = new OutputFile(path, overwrites);
                Connection connection = connectionOptions.openConnection()) {
            ConnectionOptions.setTimeZone(connection, timeZone);
            long rowCount = ParquetExporter.exportQuery(connection, query, output);
            System.out.printf("Exported %,d rows to %s.%n", rowCount, path);
            return 0;
        }
    }
}
