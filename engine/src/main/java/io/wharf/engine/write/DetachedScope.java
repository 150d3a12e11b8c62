package io.wharf.engine.write;

import io.wharf.common.Cancellation;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SessionContext;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.command.Command;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.DatabaseState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scope of statements that run outside any session, on a database whose definitions do not change meanwhile. */
final class DetachedScope implements StatementScope {
    private record Session(
            ZoneId getTimeZone,
            long getTransactionStartMicros,
            long getStatementStartMicros,
            String getUserName,
            String getDatabaseName,
            int getProcessId,
            List<String> getSearchPath)
            implements SessionContext {
        @Override
        public @Nullable String findSetting(String name) {
            return null;
        }

        @Override
        public void changeSetting(String name, String value, boolean transactionLocal) {
            throw new UnsupportedOperationException("cannot set " + name + " outside a session");
        }
    }

    private final SessionContext session = new Session(ZoneOffset.UTC, 0, 0, "", "", 0, List.of());
    private final Cancellation cancellation = new Cancellation();

    @Override
    public BoundPlan bindPlan(SchemaCatalog catalog) {
        throw new UnsupportedOperationException("cannot bind a statement again outside a session");
    }

    @Override
    public ExecutionContext createContext(DatabaseSnapshot snapshot, Map<String, List<RowBatch>> inputs) {
        return new ExecutionContext(
                snapshot, List.of(), name -> Objects.requireNonNull(inputs.get(name)), session, cancellation);
    }

    @Override
    public Command.@Nullable ChangeSchema planSchemaChange(Command command, SchemaCatalog catalog) {
        throw new UnsupportedOperationException("cannot change the schema outside a session");
    }

    @Override
    public DatabaseState getPastState(long version) {
        throw new UnsupportedOperationException("cannot read version " + version + " outside a session");
    }

    @Override
    public Cancellation getCancellation() {
        return cancellation;
    }

    @Override
    public void reportProgress(long rowCount) {}
}
