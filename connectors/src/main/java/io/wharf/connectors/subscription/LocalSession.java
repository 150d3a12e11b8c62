package io.wharf.connectors.subscription;

import io.wharf.catalog.AccessPolicy;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.InternalSession;
import io.wharf.engine.api.SqlService;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/** The session of a subscription. */
final class LocalSession extends InternalSession {
    private static final Map<String, String> SETTINGS =
            Map.of("application_name", "subscription", "session_replication_role", "replica");

    private Function<List<ResultColumn>, RowStream> copyInput = _ -> RowStream.of(List.of());

    LocalSession(SqlService service, Supplier<AccessPolicy> currentPolicy, String preferredName, String databaseName) {
        super(service, currentPolicy, preferredName, databaseName, SETTINGS);
    }

    /** See {@link #beginChanges(String)}. */
    void beginChanges() {
        beginChanges("pg_wharf.subscription_progress WHERE id = -1");
    }

    @Override
    protected long getMaxResultBytes() {
        return MessageInput.MAX_MESSAGE_BYTES;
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

    /** Inserts the rows that {@code input} returns for {@code columnNames}, or for all columns if there are none. */
    void copyRows(TableName table, List<String> columnNames, Function<List<ResultColumn>, RowStream> input) {
        copyInput = input;
        executeSql("COPY %s %s FROM STDIN"
                .formatted(
                        table.formatSql(), columnNames.isEmpty() ? "" : "(" + TableName.quoteNames(columnNames) + ")"));
    }

    @Override
    public RowStream receiveCopy(String tableName, List<ResultColumn> columns, CopyOptions options) {
        return copyInput.apply(columns);
    }
}
