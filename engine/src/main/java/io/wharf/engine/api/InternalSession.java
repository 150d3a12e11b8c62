package io.wharf.engine.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.parser.Keywords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A session of this node that has no connection. Outside a transaction block, each statement commits by itself. */
public class InternalSession implements SessionClient, AutoCloseable {
    /** They override the defaults of the role and the database. */
    private static final Map<String, String> SETTINGS = Map.of(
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
            "none");

    private final SqlSession session;
    private final boolean actsForUser;
    private final Supplier<AccessPolicy> currentPolicy;
    private final Map<String, String> roleNamesById = new HashMap<>();
    private @Nullable String assumedRoleName;

    /** Logs in as {@code preferredName} if that is a superuser, and otherwise as any. Nothing that the session creates belongs to that one. */
    public InternalSession(
            SqlService service,
            Supplier<AccessPolicy> currentPolicy,
            String preferredName,
            String databaseName,
            Map<String, String> extraSettings) {
        this(
                service,
                currentPolicy,
                role -> role.superuser() && role.name().equals(preferredName),
                databaseName,
                extraSettings);
    }

    /** Logs in as the role that {@code isPreferred} selects if that can log in, and otherwise as the superuser whose name sorts first. */
    @SuppressWarnings("this-escape") // Opening a session only reports its settings.
    protected InternalSession(
            SqlService service,
            Supplier<AccessPolicy> currentPolicy,
            Predicate<Role> isPreferred,
            String databaseName,
            Map<String, String> extraSettings) {
        Role user = currentPolicy.get().roles().values().stream()
                .filter(role -> role.canLogin() && (role.superuser() || isPreferred.test(role)))
                .min(Comparator.comparing((Role role) -> !isPreferred.test(role))
                        .thenComparing(Role::name))
                .orElseThrow();
        String userName = user.name();
        this.actsForUser = isPreferred.test(user);
        this.currentPolicy = currentPolicy;
        Map<String, String> settings = new HashMap<>(SETTINGS);
        settings.putAll(extraSettings);
        session = service.openSession(userName, databaseName, service.allocateProcessId(), settings, this);
    }

    /** Runs a write of a transaction block. Its result is read after the commit, so that a catch-up may still change it. */
    public SqlSession.StatementResult executeWithheld(String sql, @Nullable Object... parameters) {
        return session.executeStatement(prepareSql(sql), Arrays.asList(parameters), false);
    }

    protected long getMaxResultBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the rows of {@code sql}, which is one statement. */
    @CanIgnoreReturnValue
    public List<List<@Nullable Object>> executeSql(String sql, @Nullable Object... parameters) {
        try {
            SqlSession.PreparedStatement statement = prepareSql(sql);
            List<List<@Nullable Object>> rows = new ArrayList<>();
            for (RowBatch batch : session.executeStatement(statement, Arrays.asList(parameters), true)
                    .getRows()
                    .readAllBatches(getMaxResultBytes())) {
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

    public SchemaCatalog peekCatalog() {
        return session.peekCatalog();
    }

    /** Begins a transaction block and takes its snapshot by a query of {@code sourceSql}, so that a name in {@link #peekCatalog} means the same table in each statement. */
    public void beginChanges(String sourceSql) {
        executeSql("BEGIN");
        assumedRoleName = null;
        executeSql("SELECT 1 FROM " + sourceSql);
    }

    /**
     * Until the transaction of {@link #beginChanges} ends, the defaults and checks of {@code table} run with the privileges of their author, not those of a superuser.
     * For a partition, that is the owner of the partitioned table.
     */
    public void assumeOwner(TableDefinition table) {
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
            executeSql("SET LOCAL ROLE " + Keywords.quoteIdentifier(roleName));
            assumedRoleName = roleName;
        }
    }

    public void leaveOwner() {
        executeSql("SET LOCAL ROLE NONE");
        assumedRoleName = null;
    }

    public static String formatName(TableDefinition table) {
        return Keywords.quoteIdentifier(table.schemaName()) + "." + Keywords.quoteIdentifier(table.name());
    }

    private String readOwnerName(TableDefinition table) {
        leaveOwner();
        return String.valueOf(executeSql(
                        "SELECT pg_catalog.pg_get_userbyid(relowner) FROM pg_catalog.pg_class WHERE oid = $1::text::regclass",
                        formatName(table))
                .getFirst()
                .getFirst());
    }

    protected SqlSession.PreparedStatement prepareSql(String sql) {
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
        return RowStream.of(List.of());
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
