package io.wharf.engine.statement;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.format.EncodedValues;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.binder.ListedValues;
import io.wharf.sql.binder.TypedRows;
import io.wharf.sql.parser.ParsedStatement;
import java.util.function.Consumer;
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
    private static final int MAX_DISPLAY_LENGTH = 1024;

/** An INSERT that runs as its template. {@code literalValues} is present if it has no parameters. */
    private record ListedInsert(String displayText, TypedRows rows, @Nullable ListedValues literalValues) {}

    private final SharedStatement statement;
    private final List<SqlType> parameterTypes;
 private @Nullable ListedInsert listedInsert;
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

    /**
     * Returns a handle that runs the INSERT {@code statement} with the plan of {@code template}, and with its rows as data.
     * Returns null if a type or a literal does not fit. The statement's own plan then gives the error, with its position.
     */
    public static @Nullable StatementHandle tryBindTemplate(
            SharedStatement statement, SharedStatement template, BindEnvironment environment, List<SqlType> declaredTypes, SchemaHistory history) {
        try {
            StatementHandle handle = new StatementHandle(template, environment, List.of(), history);
            List<ColumnDefinition> columns = handle.plan.getBoundStatement().listedColumns();
            TypedRows typedRows = TypedRows.inferTypes(statement.getSyntax(), columns, declaredTypes, environment.literalTimeZone());
            if (typedRows == null) {
                return null;
            }
            ListedValues literalValues = null;
            if (typedRows.getParameterTypes().isEmpty()) {
                literalValues = new ListedValues(typedRows, List.of());
                var _ = literalValues.decodeRows(columns, environment.timeZone());
            }
            handle.listedInsert = new ListedInsert(truncateText(statement), typedRows, literalValues);
            return handle;
        } catch (WharfException e) {
            if (e.getSqlState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            return null;
        }
    }

    /** Returns the parameters of the plan, given those of the client. */
    public List<@Nullable Object> convertParameters(List<@Nullable Object> parameters) {
        if (listedInsert == null || ListedValues.findAmong(parameters) != null) {
            return parameters;
        }
        return List.of(listedInsert.literalValues != null ? listedInsert.literalValues : new ListedValues(listedInsert.rows, parameters));
    }

    /** The executions of a single row stay boxed, because a batch decodes them together. */
    @Override
    public @Nullable List<@Nullable Object> tryDecodeParameters(EncodedValues parameters) {
        if (listedInsert == null || listedInsert.literalValues != null || !listsSeveralRows()) {
            return null;
        }
        ListedValues values = new ListedValues(listedInsert.rows, parameters.copyBytes());
        try {
            var _ = values.decodeRows(plan.getBoundStatement().listedColumns(), parameters.timeZone());
            return List.of(values);
        } catch (WharfException _) {
            // Invalid input is an error of Bind, and a failing cast is one of Execute.
            return null;
        }
    }

    /** Returns whether this is an INSERT that runs as its template, with more than one row. */
    public boolean listsSeveralRows() {
        return listedInsert != null && listedInsert.rows.getRowCount() > 1;
    }

    /** Returns the heap of an INSERT's listed rows, which its template does not count. */
    public long estimateListedRowBytes() {
        if (listedInsert == null) {
            return 0;
        }
        return listedInsert.literalValues != null ? listedInsert.literalValues.getSizeBytes() : listedInsert.rows.getSizeBytes();
    }

    /** Returns the start of the text that the client sent. */
    public String getDisplayText() {
        return listedInsert == null ? truncateText(statement) : listedInsert.displayText;
    }

    private static String truncateText(SharedStatement statement) {
        ParsedStatement syntax = statement.getSyntax();
        return syntax.source().substring(syntax.startOffset(), Math.min(syntax.endOffset(), syntax.startOffset() + MAX_DISPLAY_LENGTH));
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
 return listedInsert == null ? parameterTypes : listedInsert.rows.getParameterTypes();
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
