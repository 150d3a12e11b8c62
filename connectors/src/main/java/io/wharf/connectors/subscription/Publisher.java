package io.wharf.connectors.subscription;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.JsonText;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.postgresql.copy.CopyDual;
import org.postgresql.core.BaseConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.replication.LogSequenceNumber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to the PostgreSQL server of a subscription. A position is a log sequence number. */
final class Publisher implements AutoCloseable {
    private static final int MIN_MAJOR_VERSION = 15;
    /** A new slot waits for the publisher's open write transactions, and a filtered copy may send nothing for a long time. */
    private static final int SOCKET_TIMEOUT_SECONDS = 600;

    /** For requests that do not wait for the publisher's transactions. */
    private static final int SHORT_TIMEOUT_SECONDS = 60;

    private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RELEASE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int GENERATED_COLUMNS_MAJOR_VERSION = 18;
    private static final int SKIPPED_PUBLICATIONS_MAJOR_VERSION = 18;
    private static final int TRANSACTION_TIMEOUT_MAJOR_VERSION = 17;
    private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

    /** {@code rowFilter} is a condition in the publisher's SQL. */
    record PublishedTable(TableName name, int oid, List<String> columnNames, String rowFilter, boolean partitioned) {
        String formatSource() {
            return (partitioned ? "" : "ONLY ") + name.formatSql();
        }
    }

    record Identity(String systemId, long flushPosition, boolean isStandby) {}

    record Slot(long position, boolean isActive) {}

    private final Subscription subscription;
    private final BaseConnection connection;

    /** Only a connection that {@code replicates} can create a snapshot or a stream. */
    Publisher(Subscription subscription, boolean replicates) throws SQLException {
        this.subscription = subscription;
        PGSimpleDataSource source = ConnectionStrings.createDataSource(subscription.connection());
        if (replicates) {
            source.setReplication("database");
        }
        source.setAssumeMinServerVersion("10");
        source.setPreferQueryMode(PreferQueryMode.SIMPLE);
        source.setStringType("unspecified");
        source.setTcpKeepAlive(true);
        source.setLoginTimeout(source.getConnectTimeout());
        source.setSocketTimeout(replicates ? SOCKET_TIMEOUT_SECONDS : SHORT_TIMEOUT_SECONDS);
        source.setOptions(
                "-c intervalstyle=postgres -c extra_float_digits=3 -c bytea_output=hex -c row_security=off -c statement_timeout=0 -c idle_in_transaction_session_timeout=0 -c idle_session_timeout=0 -c client_min_messages=warning -c search_path=pg_catalog -c wal_sender_timeout="
                        + ReplicationStream.TIMEOUT.toMillis());
        connection = source.getConnection().unwrap(BaseConnection.class);
        try {
            if (connection.getMetaData().getDatabaseMajorVersion() < MIN_MAJOR_VERSION) {
                throw WharfException.createUnsupported("a publisher before PostgreSQL " + MIN_MAJOR_VERSION);
            }
            // The driver sends the zone of this host, which overrides an option.
            runSql("SET TimeZone = 'UTC'");
            if (connection.getMetaData().getDatabaseMajorVersion() >= TRANSACTION_TIMEOUT_MAJOR_VERSION) {
                runSql("SET transaction_timeout = 0");
            }
        } catch (SQLException | WharfException error) {
            close();
            throw error;
        }
    }

    static String formatPosition(long position) {
        return LogSequenceNumber.valueOf(position).asString();
    }

    List<PublishedTable> listTables() throws SQLException {
        requirePublications();
        Map<TableName, PublishedTable> tables = new LinkedHashMap<>();
        for (String publicationName : subscription.publicationNames()) {
            // Release 15 lists generated columns, which only release 18 can publish.
            for (List<String> row : runSql(
                    """
                    SELECT schemaname, tablename,
                        to_json(ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = pg_class.oid AND attname = ANY (attnames)
                            AND attnum > 0 AND NOT attisdropped AND (attgenerated = '' OR %s) ORDER BY attnum)),
                        coalesce(rowfilter, 'true'), relkind, pg_class.oid
                    FROM pg_publication_tables JOIN pg_namespace n ON nspname = schemaname
                    JOIN pg_class ON relnamespace = n.oid AND relname = tablename WHERE pubname = ? ORDER BY 1, 2""".formatted(connection.getMetaData().getDatabaseMajorVersion()
                            >= GENERATED_COLUMNS_MAJOR_VERSION),
                    publicationName)) {
                TableName name = new TableName(row.get(0), row.get(1));
                tables.merge(
                        name,
                        new PublishedTable(
                                name,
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
                                    name,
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
        return List.copyOf(tables.values());
    }

    /** Returns whether one of the publications is absent now, or may have been created or extended since the position of the slot. */
    boolean hasRecentPublication(List<String> publicationNames) throws SQLException {
        for (String name : publicationNames) {
            if (!hasPublication(name)
                    || !runSql("""
                    SELECT 1 FROM pg_publication p, pg_replication_slots, LATERAL (
                        SELECT p.xmin UNION ALL SELECT r.xmin FROM pg_publication_rel r WHERE prpubid = p.oid
                        UNION ALL SELECT n.xmin FROM pg_publication_namespace n WHERE pnpubid = p.oid) writers (id)
                    WHERE pubname = ? AND slot_name = ? AND age(writers.id) BETWEEN 0 AND age(catalog_xmin) LIMIT 1""", name, subscription.getSlotName()).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the ids of the transactions that may have changed one of the publications since the position of the slot. One that has written
     * all catalog rows of a publication counts only if {@code includesCreation}. It has either created or completely redefined that publication.
     */
    List<String> listAlteringTransactions(List<String> publicationNames, boolean includesCreation) throws SQLException {
        List<String> transactionIds = new ArrayList<>();
        for (String name : publicationNames) {
            runSql("""
                    WITH writers (id) AS (
                        SELECT DISTINCT id FROM pg_publication p, LATERAL (
                            SELECT p.xmin UNION ALL SELECT r.xmin FROM pg_publication_rel r WHERE prpubid = p.oid
                            UNION ALL SELECT n.xmin FROM pg_publication_namespace n WHERE pnpubid = p.oid) w (id)
                        WHERE pubname = ?)
                    SELECT id FROM writers, pg_replication_slots
                    WHERE slot_name = ? AND age(id) BETWEEN 0 AND age(catalog_xmin) AND (SELECT ?::boolean OR count(*) > 1 FROM writers)""", name, subscription.getSlotName(), Boolean.toString(includesCreation))
                    .forEach(row -> transactionIds.add(row.getFirst()));
        }
        return transactionIds;
    }

    /** Returns the OIDs of the tables of {@code names} that no publication of {@code otherNames} has without a row filter or with the same one. */
    Set<Integer> listExclusiveTableOids(List<String> names, List<String> otherNames) throws SQLException {
        Set<List<String>> otherTables = listRowFilters(otherNames);
        return listRowFilters(names).stream()
                .filter(table -> !otherTables.contains(table) && !otherTables.contains(List.of(table.getFirst(), "")))
                .map(table -> Integer.parseUnsignedInt(table.getFirst()))
                .collect(Collectors.toSet());
    }

    /** Returns the OID and the row filter, or an empty string, for each table of each publication. */
    private Set<List<String>> listRowFilters(List<String> publicationNames) throws SQLException {
        Set<List<String>> rows = new HashSet<>();
        for (String name : publicationNames) {
            rows.addAll(runSql("""
                    SELECT pg_class.oid, coalesce(rowfilter, '') FROM pg_publication_tables JOIN pg_namespace n ON nspname = schemaname
                    JOIN pg_class ON relnamespace = n.oid AND relname = tablename WHERE pubname = ?""", name));
        }
        return rows;
    }

    /** Returns whether a stream skips a publication that does not exist at a change's position, instead of failing. */
    boolean skipsAbsentPublications() throws SQLException {
        return connection.getMetaData().getDatabaseMajorVersion() >= SKIPPED_PUBLICATIONS_MAJOR_VERSION;
    }

    void requirePublications() throws SQLException {
        for (String name : subscription.publicationNames()) {
            if (!hasPublication(name)) {
                throw new WharfException(
                        SqlState.UNDEFINED_OBJECT,
                        "publication \"%s\" does not exist on the publisher".formatted(name));
            }
        }
    }

    boolean hasAbsentPublication(List<String> publicationNames) throws SQLException {
        return !listAbsentPublications(publicationNames).isEmpty();
    }

    List<String> listAbsentPublications(List<String> publicationNames) throws SQLException {
        List<String> absentNames = new ArrayList<>();
        for (String name : publicationNames) {
            if (!hasPublication(name)) {
                absentNames.add(name);
            }
        }
        return absentNames;
    }

    /**
     * Returns those of the publications that a transaction is dropping or renaming. It may have committed and wait for a synchronous
     * standby, so that a stream already lacks a publication that queries still find.
     */
    List<String> listLockedPublications(List<String> publicationNames) throws SQLException {
        return runSql("""
                SELECT pubname FROM pg_publication p JOIN pg_locks ON classid = p.tableoid AND objid = p.oid
                JOIN pg_database d ON d.oid = database
                WHERE datname = current_database() AND locktype = 'object' AND mode = 'AccessExclusiveLock' AND granted""").stream()
                .map(List::getFirst)
                .filter(publicationNames::contains)
                .toList();
    }

    boolean hasPublication(String name) throws SQLException {
        return !runSql("SELECT 1 FROM pg_publication WHERE pubname = ?", name).isEmpty();
    }

    Identity identifySystem() throws SQLException {
        List<String> row = runSql("IDENTIFY_SYSTEM").getFirst();
        return new Identity(
                row.get(0),
                parsePosition(row.get(2)),
                !runSql("SELECT 1 WHERE pg_is_in_recovery()").isEmpty());
    }

    /** Waits for the publisher's open write transactions, and returns the name of a slot that ends with this connection. */
    String createTemporarySlot() throws SQLException {
        String name = generateSlotName();
        runSql("SELECT FROM pg_create_logical_replication_slot(?, 'pgoutput', true)", name);
        return name;
    }

    /** Returns the name of a copy of the subscription's slot that decodes with {@code pluginName}, and ends with this connection. */
    String copySlot(String pluginName) throws SQLException {
        String name = generateSlotName();
        runSql(
                "SELECT FROM pg_copy_logical_replication_slot(?, ?, true, ?)",
                subscription.getSlotName(),
                name,
                pluginName);
        return name;
    }

    /** Returns a position after the end of each write transaction that is open now. */
    long awaitOpenTransactions() throws SQLException {
        String name = createTemporarySlot();
        List<List<String>> rows =
                runSql("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = ?", name);
        runSql("SELECT pg_drop_replication_slot(?)", name);
        return parsePosition(rows.getFirst().getFirst());
    }

    /** Creates the subscription's slot from the slot {@code temporaryName} without waiting, and returns its position. */
    long persistSlot(String temporaryName) throws SQLException {
        setTimeout(SHORT_TIMEOUT_SECONDS);
        return parsePosition(runSql(
                        "SELECT lsn FROM pg_copy_logical_replication_slot(?, ?, false)",
                        temporaryName,
                        subscription.getSlotName())
                .getFirst()
                .getFirst());
    }

    void dropSlot() throws SQLException {
        runSql(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
                subscription.getSlotName());
    }

    /** Ends the stream of an earlier worker of {@code entry} in the same cluster, whose node may be paused or unreachable. */
    void releaseSlot(SubscriptionStore.Entry entry) throws SQLException {
        // The timeout argument of pg_terminate_backend waits in steps of 100 ms, and a switch can need hundreds of
        // streams.
        long startNanos = System.nanoTime();
        while (terminateSessions(
                        "pid IN (SELECT active_pid FROM pg_replication_slots WHERE slot_name = ?) AND application_name = ?",
                        subscription.getSlotName(),
                        formatApplicationName(entry))
                && System.nanoTime() - startNanos < RELEASE_TIMEOUT_NANOS) {
            LockSupport.parkNanos(RELEASE_POLL_NANOS);
        }
    }

    /** Ends the sessions in which earlier workers of {@code entry} hold a snapshot for {@link SnapshotReader}. */
    void releaseSnapshots(SubscriptionStore.Entry entry) throws SQLException {
        terminateSessions("application_name = ? AND usename = session_user", formatSnapshotName(entry));
    }

    /** Signals the sessions for which {@code condition} holds in pg_stat_activity, and returns whether there were any. */
    @CanIgnoreReturnValue
    private boolean terminateSessions(String condition, String... parameters) throws SQLException {
        // The login's default role lacks the privileges of the login, which owns the sessions.
        runSql("SET ROLE NONE");
        List<List<String>> rows =
                runSql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE " + condition, parameters);
        runSql("RESET ROLE");
        return !rows.isEmpty();
    }

    /** Throws unless the slot exists, and has the changes from {@code appliedPosition} on. Any slot suffices for position 0. */
    Slot checkSlot(long appliedPosition) throws SQLException {
        Slot slot = runSql(
                        "SELECT confirmed_flush_lsn, active FROM pg_replication_slots WHERE slot_name = ? AND database = current_database() AND confirmed_flush_lsn IS NOT NULL",
                        subscription.getSlotName())
                .stream()
                .findAny()
                .map(row ->
                        new Slot(parsePosition(row.getFirst()), row.getLast().equals("t")))
                .orElseThrow(() -> new WharfException(
                        SqlState.UNDEFINED_OBJECT,
                        "replication slot \"%s\" does not exist on the publisher"
                                .formatted(subscription.getSlotName())));
        if (appliedPosition != 0 && slot.position() > appliedPosition) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the replication slot is at %s, but the changes after %s are not applied; create the subscription again on empty tables"
                            .formatted(formatPosition(slot.position()), formatPosition(appliedPosition)));
        }
        return slot;
    }

    /** Begins a transaction that sees exactly the commits before the returned position. */
    long beginSnapshot() throws SQLException {
        runSql("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
        return parsePosition(runSql("CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')"
                        .formatted(generateSlotName()))
                .getFirst()
                .get(1));
    }

    /**
     * Keeps DDL from changing {@code table} until the snapshot ends, and throws 40001 if it has already been rewritten, truncated, replaced
     * or partitioned differently. Such DDL ignores snapshots. The functions in the query return the current state, unlike its tables.
     */
    void lockTable(PublishedTable table) throws SQLException {
        // LOCK TABLE would need a privilege on all columns.
        runSql("SELECT FROM %s LIMIT 0".formatted(table.formatSource()));
        if (!runSql(
                        """
                        WITH RECURSIVE past (oid) AS (
                            SELECT ?::oid UNION SELECT inhrelid FROM past JOIN pg_class c USING (oid) JOIN pg_inherits ON inhparent = c.oid WHERE relkind = 'p'),
                        present (oid) AS (SELECT ?::regclass::oid UNION SELECT relid::oid FROM pg_partition_tree(?::regclass))
                        SELECT 1 FROM past FULL JOIN present ON past.oid = present.oid LEFT JOIN pg_class c ON c.oid = past.oid
                        WHERE past.oid IS NULL OR present.oid IS NULL OR relfilenode <> coalesce(pg_relation_filenode(c.oid), 0)""",
                        Integer.toUnsignedString(table.oid()),
                        table.name().formatSql(),
                        table.name().formatSql())
                .isEmpty()) {
            throw new WharfException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the publisher has rewritten table %s since the snapshot of the copy"
                            .formatted(table.name().formatSql()));
        }
    }

    /** Returns the published rows in COPY's text format. */
    MessageInput copyTable(PublishedTable table) throws SQLException {
        return new MessageInput(
                connection,
                connection
                        .getCopyAPI()
                        .copyOut("COPY (SELECT %s FROM %s WHERE %s) TO STDOUT"
                                .formatted(
                                        TableName.quoteNames(table.columnNames()),
                                        table.formatSource(),
                                        table.rowFilter())));
    }

    ReplicationStream openStream(SubscriptionStore.Entry entry, List<String> publicationNames, long position)
            throws SQLException {
        setTimeout(Math.toIntExact(ReplicationStream.TIMEOUT.toSeconds()));
        runSql("SELECT set_config('application_name', ?, false)", formatApplicationName(entry));
        CopyDual copy = connection
                .getCopyAPI()
                .copyDual("START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s')"
                        .formatted(
                                TableName.quoteName(subscription.getSlotName()),
                                formatPosition(position),
                                TableName.quoteNames(publicationNames).replace("'", "''")));
        return new ReplicationStream(copy, new MessageInput(connection, copy));
    }

    /** Closes the connection, and ends its statement on the publisher. Any thread may call this, and it does not wait. */
    void cancelRequest() {
        close();
        Thread.startVirtualThread(() -> {
            try {
                connection.getQueryExecutor().sendQueryCancel();
            } catch (SQLException error) {
                LOG.debug("cannot cancel the request of subscription {}", subscription.name(), error);
            }
        });
    }

    /** Any thread may call this. */
    @Override
    public void close() {
        connection.getQueryExecutor().abort();
    }

    private void setTimeout(int timeoutSeconds) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, Math.toIntExact(TimeUnit.SECONDS.toMillis(timeoutSeconds)));
    }

    private static String generateSlotName() {
        return "wharf_copy_%x".formatted(ThreadLocalRandom.current().nextLong());
    }

    /** A restored copy of a cluster has the same subscription ids. */
    private static String formatApplicationName(SubscriptionStore.Entry entry) {
        return "wharf subscription %d %x"
                .formatted(entry.id(), entry.definition().clusterId().hashCode());
    }

    /** Returns an application name. The slot's name distinguishes the subscriptions of a cluster's databases. */
    static String formatSnapshotName(SubscriptionStore.Entry entry) {
        return "%s %x"
                .formatted(
                        formatApplicationName(entry),
                        entry.definition().getSlotName().hashCode());
    }

    static long parsePosition(String text) {
        return LogSequenceNumber.valueOf(text).asLong();
    }

    @CanIgnoreReturnValue
    List<List<String>> runSql(String sql, String... parameters) throws SQLException {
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
