package io.wharf.bench.tpch;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.DuckDbPeer;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Loads the same TPC-H data into the target and into Parquet files that DuckDB reads. */
final class TpchTables {
    private static final int LOADER_COUNT = 8;
    /** At scale factor 1, so that a part of lineitem has about a million rows. */
    private static final int PART_COUNT = 6;

    private static final int BLOCK_CHARACTERS = 1 << 18;
    private static final Map<String, String> PRIMARY_KEYS = Map.of(
            "customer",
            "c_custkey",
            "orders",
            "o_orderkey",
            "lineitem",
            "l_orderkey, l_linenumber",
            "part",
            "p_partkey",
            "partsupp",
            "ps_partkey, ps_suppkey",
            "supplier",
            "s_suppkey",
            "nation",
            "n_nationkey",
            "region",
            "r_regionkey");
    private static final List<String> POSTGRES_STATEMENTS = List.of(
            "CREATE INDEX ON lineitem (l_partkey, l_suppkey)",
            "CREATE INDEX ON lineitem (l_shipdate)",
            "CREATE INDEX ON orders (o_custkey)",
            "CREATE INDEX ON partsupp (ps_suppkey)",
            "VACUUM (FREEZE, ANALYZE)");

    private TpchTables() {}

    static void loadTables(Run run, String database, DuckDbPeer duckDb, double scaleFactor) throws SQLException {
        run.target().recreateDatabase(database);
        List<Client> clients = Client.connectClients(run.target(), Group.ETL, database, LOADER_COUNT);
        for (TpchTable<?> table : TpchTable.getTables()) {
            String name = table.getTableName();
            String columns =
                    table.getColumns().stream().map(TpchTables::formatColumn).collect(Collectors.joining(", "));
            run.printProgress("Loading " + name);
            clients.getFirst()
                    .executeStatements("CREATE TABLE " + name + " (" + columns + ", PRIMARY KEY ("
                            + PRIMARY_KEYS.get(name) + "))");
            duckDb.executeStatement("CREATE TABLE staging (" + columns + ")");
            int partCount = (int) Math.ceil(scaleFactor * (name.equals("lineitem") ? PART_COUNT : 1));
            AtomicInteger lastPart = new AtomicInteger();
            Tasks.runConcurrently(clients, client -> {
                for (int part = lastPart.incrementAndGet(); part <= partCount; part = lastPart.incrementAndGet()) {
                    List<byte[]> blocks = formatBlocks(table.createGenerator(scaleFactor, part, partCount));
                    if (!blocks.isEmpty()) {
                        client.copyRows(name, blocks.size(), blocks::get);
                        duckDb.copyRows("staging", blocks);
                    }
                }
            });
            duckDb.convertToParquet("staging", name);
        }

        if (run.target().isPostgres()) {
            clients.getFirst().executeStatements(POSTGRES_STATEMENTS.toArray(String[]::new));
        }
        Tasks.runConcurrently(clients, Client::close);
    }

    private static String formatColumn(TpchColumn<?> column) {
        String type = switch (column.getType().getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "integer";
            case DATE -> "date";
            case DOUBLE -> "numeric(15,2)";
            case VARCHAR -> "text";
        };
        return column.getColumnName() + " " + type + " NOT NULL";
    }

    private static List<byte[]> formatBlocks(Iterable<? extends TpchEntity> rows) {
        List<byte[]> blocks = new ArrayList<>();
        StringBuilder text = new StringBuilder();
        for (Iterator<? extends TpchEntity> iterator = rows.iterator(); iterator.hasNext(); ) {
            String line = iterator.next().toLine();
            text.append(line.replace('|', '\t'), 0, line.length() - 1).append('\n');
            if (text.length() >= BLOCK_CHARACTERS || !iterator.hasNext()) {
                blocks.add(text.toString().getBytes(StandardCharsets.UTF_8));
                text.setLength(0);
            }
        }
        return blocks;
    }
}
