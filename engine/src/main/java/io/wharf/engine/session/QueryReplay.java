package io.wharf.engine.session;

import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs a sampled query in a read-only session of its user, so that the node builds its plan, columns and summary. */
public final class QueryReplay implements SessionClient {
    /** The third run builds a summary at the latest. */
    private static final int RUN_COUNT = 4;

    private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(3);

    private final SqlSession session;

    private QueryReplay(SqlService service, RecurringQueries.Sample sample) {
        Map<String, String> settings = new HashMap<>(sample.settings());
        settings.put("application_name", "warm-up");
        settings.put("default_transaction_read_only", "on");
        settings.put("statement_timeout", Long.toString(STATEMENT_TIMEOUT.toMillis()));
        session = service.openSession(
                sample.userName(), sample.databaseName(), service.allocateProcessId(), settings, this);
    }

    /** Throws the query's error, such as that of a privilege which was revoked since {@code sample} was taken. */
    public static void replayQuery(SqlService service, RecurringQueries.Sample sample) {
        try (SqlSession session = new QueryReplay(service, sample).session) {
            SqlSession.PreparedStatement statement = session.prepareStatement(
                    session.parseStatements(sample.sql()).getFirst(), listTypes(sample));
            List<@Nullable Object> parameters = new ArrayList<>();
            for (String text : sample.parameters()) {
                parameters.add(
                        text == null
                                ? null
                                : TextFormat.parseValue(
                                        text,
                                        statement.getParameterTypes().get(parameters.size()),
                                        session.getTimeZone()));
            }
            for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
                // A text gets its shared plan only once it has recurred.
                statement = session.prepareStatement(
                        session.parseStatements(sample.sql()).getFirst(), listTypes(sample));
                // A view may have been replaced since the sample was taken.
                if (!(statement instanceof StatementHandle handle && RecurringQueries.isReplayable(handle))) {
                    return;
                }
                try (RowStream rows =
                        session.executeStatement(statement, parameters, true).getRows()) {
                    var _ = rows.readBatch();
                }
                session.finishImplicitTransaction();
            }
        }
    }

    private static List<SqlType> listTypes(RecurringQueries.Sample sample) {
        return sample.parameterOids().stream()
                .map(oid -> SqlType.findParameterType(oid).orElse(SqlType.UNKNOWN))
                .toList();
    }

    @Override
    public void reportSetting(String name, String value) {}

    @Override
    public void sendNotice(String severity, String sqlStateCode, String message) {}

    @Override
    public RowStream receiveCopy(String tableName, List<ResultColumn> columns, CopyOptions options) {
        throw new UnsupportedOperationException("a replayed query has no COPY input");
    }

    @Override
    public long sendCopy(List<ResultColumn> columns, CopyOptions options, RowStream rows) {
        throw new UnsupportedOperationException("a replayed query has no COPY output");
    }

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
}
