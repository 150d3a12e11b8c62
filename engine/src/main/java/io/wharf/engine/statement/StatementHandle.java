package io.wharf.engine.statement;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.engine.api.SqlSession;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One session's prepared statement. Its parameter and result types stay fixed while its plan follows the schema. */
public final class StatementHandle implements SqlSession.PreparedStatement {
    private final SharedStatement statement;
    private final List<SqlType> parameterTypes;
    private final ZoneId literalTimeZone;
    private @Nullable List<ResultColumn> resultColumns;
    private BoundPlan plan;
    private @Nullable Consumer<BoundPlan> planListener;

    /** Binds {@code statement}, which is not a utility statement. */
    public StatementHandle(
            SharedStatement statement,
            BindEnvironment environment,
            List<SqlType> declaredTypes,
            SchemaHistory history) {
        this.statement = statement;
        this.literalTimeZone = environment.literalTimeZone();
        this.plan = statement.getPlan(environment, declaredTypes, history, null);
        this.parameterTypes = plan.getBoundStatement().parameterTypes();
        this.resultColumns = plan.getQueries().getResultColumns();
    }

    public boolean createsTableUntilCommit() {
        return statement.createsTableUntilCommit();
    }

    public SharedStatement getSharedStatement() {
        return statement;
    }

    public String getText() {
        return statement.getText();
    }

    @Override
    public List<SqlType> getParameterTypes() {
        return parameterTypes;
    }

    @Override
    public @Nullable List<ResultColumn> getResultColumns() {
        return resultColumns;
    }

    @Override
    public boolean isQuery() {
        return plan.getCommand() instanceof Command.Query;
    }

    @Override
    public long estimatePlanBytes() {
        return plan.estimateSizeBytes();
    }

    @Override
    public boolean receivesCopyData() {
        return plan.getCommand() instanceof Command.CopyFrom;
    }

    /** Returns the plan of the last binding, which may be stale. The class of its command never changes. */
    public BoundPlan getLastPlan() {
        return plan;
    }

    /** {@code listener} gets each new plan before it replaces {@link #getLastPlan}, and rejects it by throwing. */
    public void setPlanListener(@Nullable Consumer<BoundPlan> listener) {
        planListener = listener;
    }

    /** Returns the plan for {@code sessionEnvironment}, after a new binding if the last one is stale. */
    public BoundPlan refreshPlan(BindEnvironment sessionEnvironment, SchemaHistory history) {
        BindEnvironment environment = sessionEnvironment.withLiteralTimeZone(literalTimeZone);
        if (!plan.isValidFor(environment)) {
            BoundPlan newPlan = statement.getPlan(environment, parameterTypes, history, plan);
            requireResultColumns(newPlan.getQueries().getResultColumns());
            if (planListener != null) {
                planListener.accept(newPlan);
            }
            plan = newPlan;
        }
        return plan;
    }

    /** Makes this EXECUTE statement describe the rows of {@code target}. */
    public void adoptResultColumns(SqlSession.PreparedStatement target) {
        resultColumns = target.getResultColumns();
    }

    /** Throws 0A000 unless {@code actualColumns} are what the client was told. */
    public void requireResultColumns(@Nullable List<ResultColumn> actualColumns) {
        if (!Objects.equals(actualColumns, resultColumns)) {
            throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
                    .withRoutine("RevalidateCachedQuery");
        }
    }
}
