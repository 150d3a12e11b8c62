package io.wharf.server.subscription;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.JsonText;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** A replication connection to the PostgreSQL server of a subscription. A position is a log sequence number. */
final class Publisher implements AutoCloseable {
    private static final int MIN_MAJOR_VERSION = 15;
    /** A new slot waits for the publisher's open write transactions, and a filtered copy may send nothing for a long time. */
    private static final int SOCKET_TIMEOUT_SECONDS = 600;

    /** {@code rowFilter} is a condition in the publisher's SQL. */
    record PublishedTable(int oid, List<String> columnNames, String rowFilter, boolean partitioned) {}

    private final Subscription subscription;
    private final Connection connection;

    Publisher(Subscription subscription) throws SQLException {
        this.subscription = subscription;
        PGSimpleDataSource source = ConnectionStrings.createDataSource(subscription.connection());
        source.setReplication("database");
        source.setAssumeMinServerVersion("10");
        source.setPreferQueryMode(PreferQueryMode.SIMPLE);
        source.setTcpKeepAlive(true);
        source.setLoginTimeout(source.getConnectTimeout());
        source.setSocketTimeout(SOCKET_TIMEOUT_SECONDS);
        source.setOptions(
                "-c intervalstyle=postgres -c extra_float_digits=3 -c bytea_output=hex -c row_security=off -c statement_timeout=0 -c idle_in_transaction_session_timeout=0 -c search_path=pg_catalog");
        connection = source.getConnection();
        if (connection.getMetaData().getDatabaseMajorVersion() < MIN_MAJOR_VERSION) {
            connection.close();
            throw WharfException.createUnsupported("a publisher before PostgreSQL " + MIN_MAJOR_VERSION);
        }
    }

    static String formatPosition(long position) {
        return LogSequenceNumber.valueOf(position).asString();
    }

    Map<TableName, PublishedTable> listTables() throws SQLException {
        Map<TableName, PublishedTable> tables = new LinkedHashMap<>();
        for (String publicationName : subscription.publicationNames()) {
            if (runSql("SELECT 1 FROM pg_publication WHERE pubname = ?", publicationName)
                    .isEmpty()) {
                throw new WharfException(
                        SqlState.UNDEFINED_OBJECT,
                        "publication \"%s\" does not exist on the publisher".formatted(publicationName));
            }
            for (List<String> row : runSql("""
                    SELECT schemaname, tablename, to_json(attnames), coalesce(rowfilter, 'true'), relkind, pg_class.oid
                    FROM pg_publication_tables JOIN pg_namespace n ON nspname = schemaname
                    JOIN pg_class ON relnamespace = n.oid AND relname = tablename WHERE pubname = ? ORDER BY 1, 2""", publicationName)) {
                TableName name = new TableName(row.get(0), row.get(1));
                tables.merge(
                        name,
                        new PublishedTable(
                                Integer.parseUnsignedInt(row.get(5)),
                                Streams.stream(JsonText.parseJson(row.get(2)))
                                        .map(JsonNode::asText)
                                        .toList(),
                                row.get(3),
                                row.get(4).equals("p")),
                        (first, second) -> {
                            if (!first.columnNames().equals(second.columnNames())) {
                                throw WharfException.createUnsupported(
                                        "publishing different columns of table " + name.formatSql());
                            }
                            return new PublishedTable(
                                    first.oid(),
                                    first.columnNames(),
                                    first.rowFilter() + " OR " + second.rowFilter(),
                                    first.partitioned());
                        });
            }
        }
        // A partition's rows belong to its ancestor if another publication has that.
        Set<String> oids = tables.values().stream()
                .filter(PublishedTable::partitioned)
                .map(table -> Integer.toUnsignedString(table.oid()))
                .collect(Collectors.toSet());
        for (String oid : oids) {
            List<List<String>> partitionOids =
                    runSql("SELECT relid::oid FROM pg_partition_tree(?::oid) WHERE level > 0", oid);
            tables.values().removeIf(table -> partitionOids.contains(List.of(Integer.toUnsignedString(table.oid()))));
        }
        return tables;
    }

    /** Returns the position of the new slot. */
    long createSlot() throws SQLException {
        return parsePosition(
                runSql("SELECT lsn FROM pg_create_logical_replication_slot(?, 'pgoutput')", subscription.getSlotName())
                        .getFirst()
                        .getFirst());
    }

    void dropSlot() throws SQLException {
        runSql(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
                subscription.getSlotName());
    }

    /** Ends the stream of an earlier worker of the subscription {@code id}, whose node may be paused or unreachable. */
    void releaseSlot(long id) throws SQLException {
        runSql("""
                SELECT pg_terminate_backend(pid, 5000) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
                WHERE slot_name = ? AND application_name = ?""", subscription.getSlotName(), formatApplicationName(id));
    }

    long readSlotPosition() throws SQLException {
        return parsePosition(runSql(
                        "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = ? AND confirmed_flush_lsn IS NOT NULL",
                        subscription.getSlotName())
                .stream()
                .findAny()
                .orElseThrow(() -> new WharfException(
                        SqlState.UNDEFINED_OBJECT,
                        "replication slot \"%s\" does not exist on the publisher"
                                .formatted(subscription.getSlotName())))
                .getFirst());
    }

    /** Begins a transaction that sees exactly the commits before the returned position. */
    long beginSnapshot() throws SQLException {
        runSql("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
        return parsePosition(runSql("CREATE_REPLICATION_SLOT wharf_copy_%x TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')"
                        .formatted(ThreadLocalRandom.current().nextLong()))
                .getFirst()
                .get(1));
    }

    /** Returns the published rows in COPY's text format. */
    CopyOut copyTable(TableName name, PublishedTable table) throws SQLException {
        return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT %s FROM %s %s WHERE %s) TO STDOUT"
                        .formatted(
                                TableName.quoteNames(table.columnNames()),
                                table.partitioned() ? "" : "ONLY",
                                name.formatSql(),
                                table.rowFilter()));
    }

    PGReplicationStream openStream(long id, long position) throws SQLException {
        runSql("SELECT set_config('application_name', ?, false)", formatApplicationName(id));
        return connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(TableName.quoteName(subscription.getSlotName()))
                .withStartPosition(LogSequenceNumber.valueOf(position))
                .withSlotOption("proto_version", 1)
                .withSlotOption(
                        "publication_names",
                        TableName.quoteNames(subscription.publicationNames()).replace("'", "''"))
                .withStatusInterval(1, TimeUnit.SECONDS)
                .withAutomaticFlush(false)
                .start();
    }

    /** Any thread may call this. */
    @Override
    public void close() throws SQLException {
        connection.abort(Runnable::run);
    }

    private static String formatApplicationName(long id) {
        return "wharf subscription " + id;
    }

    private static long parsePosition(String text) {
        return LogSequenceNumber.valueOf(text).asLong();
    }

    @CanIgnoreReturnValue
    private List<List<String>> runSql(String sql, String... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setString(index + 1, parameters[index]);
            }
            List<List<String>> rows = new ArrayList<>();
            for (ResultSet result = statement.execute() ? statement.getResultSet() : null;
                    result != null && result.next(); ) {
                rows.add(new ArrayList<>());
                for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
                    rows.getLast().add(result.getString(number));
                }
            }
            return rows;
        }
    }
}
