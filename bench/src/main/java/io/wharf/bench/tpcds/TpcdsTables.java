package io.wharf.bench.tpcds;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterators;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.DuckDbPeer;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** Loads the same TPC-DS data, without keys, into the target and into Parquet files that DuckDB reads. */
final class TpcdsTables {
    private static final int LOADER_COUNT = 8;
    private static final int BLOCK_ROW_COUNT = 2000;
    private static final int BLOCKS_PER_COPY = 500;

    private TpcdsTables() {}

    static void loadTables(Run run, String database, DuckDbPeer duckDb, double scaleFactor) throws SQLException {
        run.printProgress("Loading the tables");
        run.target().recreateDatabase(database);
        List<Client> clients = Client.connectClients(run.target(), Group.ETL, database, LOADER_COUNT);
        List<Table> tables = Table.getBaseTables().stream()
                .filter(table -> table != Table.DBGEN_VERSION)
                .toList();
        int chunkCount = (int) Math.ceil(scaleFactor);
        Queue<Session> chunks = new ConcurrentLinkedQueue<>();
        for (Table table : tables) {
            String columns = Arrays.stream(table.getColumns())
                    .map(TpcdsTables::formatColumn)
                    .collect(Collectors.joining(", ", " (", ")"));
            clients.getFirst().executeStatements("CREATE TABLE " + table.getName() + columns);
            duckDb.executeStatement("CREATE TABLE staged_" + table.getName() + columns);
            for (int number = 1; number <= chunkCount; number++) {
                chunks.add(Session.getDefaultSession()
                        .withScale(scaleFactor)
                        .withTable(table)
                        .withParallelism(chunkCount)
                        .withChunkNumber(number));
            }
        }
        Tasks.runConcurrently(clients, client -> {
            for (Session chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
                loadChunk(chunk, client, duckDb);
            }
        });
        for (Table table : tables) {
            duckDb.convertToParquet("staged_" + table.getName(), table.getName());
        }
        if (run.target().isPostgres()) {
            clients.getFirst().executeStatements("VACUUM (FREEZE, ANALYZE)");
        }
        Tasks.runConcurrently(clients, Client::close);
    }

    private static void loadChunk(Session chunk, Client client, DuckDbPeer duckDb) throws SQLException {
        Table table = chunk.getOnlyTableToGenerate();
        Iterator<String> lines = Iterators.transform(
                Results.constructResults(table, chunk).iterator(),
                rows -> Joiner.on('\t').useForNull("\\N").join(rows.getFirst()) + "\n");
        Iterator<List<byte[]>> copies = Iterators.partition(
                Iterators.transform(
                        Iterators.partition(lines, BLOCK_ROW_COUNT),
                        block -> String.join("", block).getBytes(StandardCharsets.UTF_8)),
                BLOCKS_PER_COPY);
        while (copies.hasNext()) {
            List<byte[]> blocks = copies.next();
            client.copyRows(table.getName(), blocks.size(), blocks::get);
            duckDb.copyRows("staged_" + table.getName(), blocks);
        }
    }

    private static String formatColumn(Column column) {
        ColumnType type = column.getType();
        return column.getName() + " "
                + switch (type.getBase()) {
                    case IDENTIFIER -> "bigint";
                    case INTEGER -> "integer";
                    case DATE -> "date";
                    case TIME -> "time";
                    case DECIMAL ->
                        "numeric(%d,%d)"
                                .formatted(
                                        type.getPrecision().orElseThrow(),
                                        type.getScale().orElseThrow());
                    case CHAR, VARCHAR -> "text";
                };
    }
}
