package io.wharf.connectors.subscription;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.AccessPolicy;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.api.SqlSession;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A session of this node that has no connection. Outside a transaction block, each statement commits by itself. */
final class LocalSession implements SessionClient, AutoCloseable {
    /** They override the defaults of the role and the database. */
    private static final Map<String, String> SETTINGS = Map.of(
            "application_name",
            "subscription",
            "read_consistency",
            "strong",
            "statement_timeout",
            "0",
            "default_transaction_read_only",
            "off",
            "default_transaction_isolation",
            "repeatable read",
            "row_security",
            "off",
            "search_path",
            "pg_catalog",
            "role",
            "none",
            "session_replication_role",
            "replica");

    private final SqlSession session;
    private final boolean actsForUser;
    private final Supplier<AccessPolicy> currentPolicy;
    private final Map<String, String> roleNamesById = new HashMap<>();
    private @Nullable String assumedRoleName;
    private Function<List<ResultColumn>, RowStream> copyInput = _ -> RowStream.of(List.of());

    LocalSession(
            SqlService service,
            Supplier<AccessPolicy> currentPolicy,
            String userName,
            String databaseName,
            boolean actsForUser) {
        this.actsForUser = actsForUser;
        this.currentPolicy = currentPolicy;
        session = service.openSession(userName, databaseName, service.allocateProcessId(), SETTINGS, this);
    }

    /** Returns the rows of {@code sql}, which is one statement. */
    @CanIgnoreReturnValue
    List<List<@Nullable Object>> executeSql(String sql, @Nullable Object... parameters) {
        try {
            SqlSession.PreparedStatement statement = prepareSql(sql);
            List<List<@Nullable Object>> rows = new ArrayList<>();
            for (RowBatch batch : session.executeStatement(statement, Arrays.asList(parameters), true)
                    .getRows()
                    .readAllBatches(MessageInput.MAX_MESSAGE_BYTES)) {
                IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).forEach(rows::add);
            }
            session.finishImplicitTransaction();
            session.acknowledgeCommit();
            return rows;
        } catch (RuntimeException error) {
            session.failTransaction();
            throw error;
        }
    }

    /** Returns the types of {@code columnNames}, or throws if the table or a column does not exist. */
    List<SqlType> describeColumns(TableName table, List<String> columnNames) {
        return Objects.requireNonNull(
                        prepareSql("SELECT %s FROM %s".formatted(TableName.quoteNames(columnNames), table.formatSql()))
                                .getResultColumns())
                .stream()
                .map(ResultColumn::type)
                .toList();
    }

    /** Returns a name of {@code type} that resolves in this session, whose search path has no user's schema. */
    String formatType(SqlType type) {
        return type.getEnumId() == 0
                ? type.toString()
                : String.valueOf(executeSql(
                                "SELECT pg_catalog.format_type($1::bigint::oid, NULL)",
                                Integer.toUnsignedLong(type.getClientOid()))
                        .getFirst()
                        .getFirst());
    }

    SchemaCatalog peekCatalog() {
        return session.peekCatalog();
    }

    /** Begins a transaction block and takes its snapshot, so that a name in {@link #peekCatalog} means the same table in each statement. */
    void beginChanges() {
        executeSql("BEGIN");
        assumedRoleName = null;
        executeSql("SELECT 1 FROM pg_wharf.subscription_progress WHERE id = -1");
    }

    /** Inserts the rows that {@code input} returns for {@code columnNames}, or for all columns if there are none. */
    void copyRows(TableName table, List<String> columnNames, Function<List<ResultColumn>, RowStream> input) {
        copyInput = input;
        executeSql("COPY %s %s FROM STDIN"
                .formatted(
                        table.formatSql(), columnNames.isEmpty() ? "" : "(" + TableName.quoteNames(columnNames) + ")"));
    }

    /**
     * Until the transaction of {@link #beginChanges} ends, the defaults and checks of {@code table} run with the privileges of their author, not those of a superuser.
     * For a partition, that is the owner of the partitioned table.
     */
    void assumeOwner(TableDefinition table) {
        SchemaCatalog catalog = peekCatalog();
        TableDefinition storage = catalog.getStorageTable(table);
        AccessList list = catalog.getAccessLists().get(new AccessKey.Relation(storage.id()));
        String ownerId = list == null ? null : list.owner();
        // The system tables may not know a new role yet, and then show a superuser as the owner.
        String roleName = ownerId == null
                ? readOwnerName(storage)
                : roleNamesById.computeIfAbsent(
                        ownerId,
                        id -> Objects.requireNonNullElseGet(
                                currentPolicy.get().indexRoleNames().get(id), () -> readOwnerName(storage)));
        if (!roleName.equals(assumedRoleName)) {
            executeSql("SET LOCAL ROLE " + TableName.quoteName(roleName));
            assumedRoleName = roleName;
        }
    }

    void leaveOwner() {
        executeSql("SET LOCAL ROLE NONE");
        assumedRoleName = null;
    }

    private String readOwnerName(TableDefinition table) {
        leaveOwner();
        return String.valueOf(executeSql(
                        "SELECT pg_catalog.pg_get_userbyid(relowner) FROM pg_catalog.pg_class WHERE oid = $1::text::regclass",
                        TableName.of(table).formatSql())
                .getFirst()
                .getFirst());
    }

    private SqlSession.PreparedStatement prepareSql(String sql) {
        return session.prepareStatement(session.parseStatements(sql).getFirst(), List.of());
    }

    @Override
    public boolean actsForUser() {
        return actsForUser;
    }

    @Override
    public boolean isolatesExpressions() {
        return true;
    }

    @Override
    public RowStream receiveCopy(String tableName, List<ResultColumn> columns, CopyOptions options) {
        return copyInput.apply(columns);
    }

    @Override
    public long sendCopy(List<ResultColumn> columns, CopyOptions options, RowStream rows) {
        throw new UnsupportedOperationException("a local session has no COPY output");
    }

    @Override
    public void reportSetting(String name, String value) {}

    @Override
    public void sendNotice(String severity, String sqlStateCode, String message) {}

    @Override
    public void deallocateStatement(@Nullable String name) {}

    @Override
    public boolean hasSecretKey(int key) {
        return false;
    }

    @Override
    public void closeConnection() {
        session.cancelStatement();
    }

    @Override
    public void close() {
        session.close();
    }
}
