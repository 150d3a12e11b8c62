package io.wharf.bench.overload;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** A table of incompressible rows, in parts of 16 MB, whose queries cost storage bandwidth and little CPU. */
final class ArchiveTable {
    private static final int PAYLOAD_BYTES = 1024;
    private static final int PART_MEGABYTES = 16;
    private static final int ROWS_PER_PART = (PART_MEGABYTES << 20) / PAYLOAD_BYTES;
    private static final int LOADER_COUNT = 2;

    private static final String QUERY = "SELECT count(*) FROM flood_archive WHERE part = ?";

    private final Run run;
    private final int partCount;

    ArchiveTable(Run run, int sizeMegabytes) {
        this.run = run;
        this.partCount = Math.ceilDiv(sizeMegabytes, PART_MEGABYTES);
    }

    void createTable(String database) throws SQLException {
        run.printProgress("Loading flood_archive");
        List<Client> loaders = Client.connectClients(run.target(), Group.ETL, database, LOADER_COUNT);
        loaders.getFirst().executeStatements("CREATE TABLE flood_archive (part integer, payload text)");
        AtomicInteger nextPart = new AtomicInteger();
        Tasks.runConcurrently(loaders, client -> {
            try (client) {
                for (int part = nextPart.getAndIncrement(); part < partCount; part = nextPart.getAndIncrement()) {
                    byte[] rows = formatPart(part);
                    client.copyRows("flood_archive", 1, _ -> rows);
                }
            }
        });
    }

    Request.Check readRandomPart(Connection connection) throws SQLException {
        if (!run.target().isPostgres()) {
            // The local executor would cache the one column, and never read storage again.
            try (Statement statement = connection.createStatement()) {
                statement.execute("SET enable_local_executor = off");
            }
        }
        try (PreparedStatement statement = Client.prepareStatement(
                        connection, QUERY, List.of(ThreadLocalRandom.current().nextInt(partCount)));
                ResultSet rows = statement.executeQuery()) {
            long rowCount = rows.next() ? rows.getLong(1) : 0;
            return () -> run.findings().checkCount("row count of an archive part", ROWS_PER_PART, rowCount);
        }
    }

    private byte[] formatPart(int part) {
        SplittableRandom random = new SplittableRandom(run.seed() + part);
        byte[] payload = new byte[PAYLOAD_BYTES];
        StringBuilder text = new StringBuilder();
        for (int rowIndex = 0; rowIndex < ROWS_PER_PART; rowIndex++) {
            random.nextBytes(payload);
            text.append(part)
                    .append('\t')
                    .append(Base64.getEncoder().encodeToString(payload))
                    .append('\n');
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }
}
