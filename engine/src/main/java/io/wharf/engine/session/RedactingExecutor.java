package io.wharf.engine.session;

import io.wharf.common.WharfException;
import io.wharf.data.SessionContext;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes each error of {@code executor} through {@link StatementContext#redactError} of the statement that runs the query. */
public record RedactingExecutor(QueryExecutor executor) implements QueryExecutor {
    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return new RedactingQuery(executor.prepareQuery(plan));
    }

    @Override
    public PreparedQuery prepareBulkQuery(Plan plan) {
        return new RedactingQuery(executor.prepareBulkQuery(plan));
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        executor.warmFiles(table, files);
    }

    private static <T> T runRedacted(SessionContext session, Supplier<T> work) {
        try {
            return work.get();
        } catch (WharfException error) {
            throw redactError(session, error);
        }
    }

    private static WharfException redactError(SessionContext session, WharfException error) {
        return session instanceof StatementContext statement ? statement.redactError(error) : error;
    }

    private record RedactingQuery(PreparedQuery query) implements PreparedQuery {
        @Override
        public RowStream execute(ExecutionContext context) {
            return new RedactingStream(runRedacted(context.session(), () -> query.execute(context)), context.session());
        }

        @Override
        public List<String> explainPlan(ExecutionContext context) {
            return runRedacted(context.session(), () -> query.explainPlan(context));
        }

        @Override
        public QueryProfile profileRun(ExecutionContext context) {
            return runRedacted(context.session(), () -> query.profileRun(context));
        }
    }

    private record RedactingStream(RowStream rows, SessionContext session) implements RowStream {
        @Override
        public @Nullable RowBatch readBatch() {
            try {
                return rows.readBatch();
            } catch (WharfException error) {
                throw redactError(session, error);
            }
        }

        @Override
        public long getBufferedBytes() {
            return rows.getBufferedBytes();
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
