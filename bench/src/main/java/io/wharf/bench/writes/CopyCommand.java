package io.wharf.bench.writes;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.WorkloadCommand;
import io.wharf.bench.model.Reconciliation;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.DatasetOptions;
import io.wharf.bench.shipments.ShipmentTables;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** One COPY of a file that is generated beforehand, into an empty table with a primary key. */
@Command(name = "copy", description = "Times one COPY of a large file into a table with a primary key.")
public final class CopyCommand extends WorkloadCommand {
    private static final String DATABASE = "bench_copy";
    private static final int GENERATED_ROWS_PER_STEP = 1_000_000;

    @Mixin
    private final DatasetOptions datasetOptions = new DatasetOptions();

    @Override
    protected void validateOptions() {
        requireOption(datasetOptions.isValid(0), DatasetOptions.LIMITS);
    }

    @Override
    protected void runWorkload(Run run) throws SQLException, IOException {
        Dataset dataset = datasetOptions.createDataset(run, 0, false);
        run.target().recreateDatabase(DATABASE);
        Path file = Files.createTempFile("wharf-copy", ".tsv");
        try (Client client = new Client(run.target(), Group.ETL, DATABASE)) {
            run.printProgress("Generating the file");
            writeRows(dataset, file);
            client.executeStatements(ShipmentTables.CREATE_SHIPMENTS);
            run.printProgress("Copying");
            long startTime = Clock.getNanos();
            try (InputStream input = Files.newInputStream(file)) {
                long rowCount = client.getConnection()
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY shipments FROM STDIN", input);
                run.findings().checkCount("row count of COPY", dataset.getHistoryEnd(), rowCount);
            }
            double seconds = Clock.getSecondsSince(startTime);
            run.report().addValue("copy_seconds", seconds);
            run.report().addValue("rows_per_second", dataset.getHistoryEnd() / seconds);
            run.report().addValue("megabytes_per_second", Files.size(file) / 1e6 / seconds);
        } finally {
            Files.delete(file);
        }
        Reconciliation.reportReconciliation(run, DATABASE, new TableModel(dataset), null);
    }

    private static void writeRows(Dataset dataset, Path file) throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            for (int first = 0; first < dataset.getHistoryEnd(); first += GENERATED_ROWS_PER_STEP) {
                int last = Math.min(dataset.getHistoryEnd(), first + GENERATED_ROWS_PER_STEP);
                for (byte[] block : ShipmentTables.formatBlocks(
                        first, last, (start, end) -> ShipmentTables.formatRows(dataset, start, end))) {
                    output.write(block);
                }
            }
        }
    }
}
