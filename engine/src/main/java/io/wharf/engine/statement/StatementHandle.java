package io.wharf.engine.statement;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.format.EncodedValues;
import io.wharf.data.format.TextFormat;
import io.wharf.engine.api.SqlSession;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ListedColumnTypes;
import io.wharf.sql.binder.ListedValues;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.binder.TypedRows;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.parser.ExtractedLiterals;
import io.wharf.sql.parser.ParsedStatement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One session's prepared statement. Its parameter and result types stay fixed while its plan follows the schema. */
public final class StatementHandle implements SqlSession.PreparedStatement {
    private static final int MAX_DISPLAY_LENGTH = 1024;

    /** A write that runs as its template. {@code literalValues} is present if it has no parameters. */
    private record ListedWrite(
            String displayText, TypedRows rows, @Nullable ListedValues literalValues) {}

    /** A statement in which {@code literals} are parameters. */
    private record LiteralForm(SharedStatement statement, ExtractedLiterals literals) {
        /** Returns null for a plan on system relations or past versions, where the binder resolves some literals itself. */
        @Nullable
        BoundPlan findPlan(BindEnvironment environment, SchemaHistory history, @Nullable BoundPlan stalePlan) {
            BoundPlan plan = statement.getPlan(environment, literals.types(), history, stalePlan);
            BoundStatement bound = plan.getBoundStatement();
            return bound.cacheable() && bound.inputRelationNames().isEmpty() ? plan : null;
        }
    }

    private final SharedStatement statement;
    private final List<SqlType> parameterTypes;
    /** The literals that a plan of {@link #literalForm} has as parameters. A plan of the statement's own text ignores them. */
    private final List<@Nullable Object> extractedValues;

    private @Nullable LiteralForm literalForm;
    private @Nullable ListedWrite listedWrite;
    private final ZoneId literalTimeZone;
    private @Nullable List<ResultColumn> resultColumns;
    private BoundPlan plan;
    private @Nullable BiConsumer<BoundPlan, BoundPlan> planListener;
    private int referenceCount;

    private StatementHandle(
            SharedStatement statement,
            BindEnvironment environment,
            List<SqlType> declaredTypes,
            SchemaHistory history) {
        this(statement, environment, statement.getPlan(environment, declaredTypes, history, null), List.of());
    }

    private StatementHandle(
            SharedStatement statement,
            BindEnvironment environment,
            BoundPlan plan,
            List<@Nullable Object> extractedValues) {
        this.statement = statement;
        this.literalTimeZone = environment.literalTimeZone();
        this.plan = plan;
        this.extractedValues = extractedValues;
        this.parameterTypes =
                extractedValues.isEmpty() ? plan.getBoundStatement().parameterTypes() : List.of();
        this.resultColumns = plan.getQueries().getResultColumns();
    }

    /** Binds {@code statement}, which is not a utility statement. If it differs from others in {@code cache} only in its values, it shares their plan. */
    public static StatementHandle prepareStatement(
            SharedStatement statement,
            StatementCache cache,
            String databaseId,
            BindEnvironment environment,
            List<SqlType> declaredTypes,
            SchemaHistory history) {
        StatementHandle handle = null;
        try {
            ListedRows rows = statement.getSyntax().listedRows();
            if (rows != null) {
                List<SqlType> columnTypes = statement.getSyntax().insertsListedRows()
                        ? List.of()
                        : ListedColumnTypes.findCommonTypes(rows, declaredTypes);
                if (columnTypes != null) {
                    handle = new StatementHandle(
                                    cache.parseTemplate(databaseId, statement, rows), environment, columnTypes, history)
                            .tryAddRows(statement, environment, declaredTypes);
                }
            } else if (declaredTypes.isEmpty()) {
                ExtractedLiterals literals = statement.findLiterals();
                SharedStatement form =
                        literals == null ? null : cache.findRecurringForm(databaseId, statement, literals);
                if (literals != null && form != null) {
                    handle = tryBindLiterals(statement, new LiteralForm(form, literals), environment, history);
                }
            }
        } catch (WharfException e) {
            // The statement's own plan gives any other error, with its position.
            if (e.getSqlState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
        }
        return handle != null ? handle : new StatementHandle(statement, environment, declaredTypes, history);
    }

    /** Makes this handle of a template stand for {@code write}, and returns it. Returns null if the types of the rows do not fit. */
    private @Nullable StatementHandle tryAddRows(
            SharedStatement write, BindEnvironment environment, List<SqlType> declaredTypes) {
        List<ColumnDefinition> columns = plan.getBoundStatement().listedColumns();
        if (columns.isEmpty()) {
            return null;
        }
        TypedRows rows = TypedRows.inferTypes(write.getSyntax(), columns, declaredTypes, environment.literalTimeZone());
        if (rows == null || !(write.getSyntax().insertsListedRows() || isPointWrite(rows))) {
            return null;
        }
        ListedValues literalValues = null;
        if (rows.getParameterTypes().isEmpty()) {
            literalValues = new ListedValues(rows, List.of());
            var _ = literalValues.decodeRows(columns, environment.timeZone());
        }
        listedWrite = new ListedWrite(truncateText(write), rows, literalValues);
        return this;
    }

    /** The executors plan other joins with the values of their rows. */
    private boolean isPointWrite(TypedRows rows) {
        return plan.getQueries()
                .findPointWrite()
                .filter(write -> write.findMaxRowCount(List.of(new ListedValues(rows, List.of())))
                        .isPresent())
                .isPresent();
    }

    private static @Nullable StatementHandle tryBindLiterals(
            SharedStatement statement, LiteralForm form, BindEnvironment environment, SchemaHistory history) {
        BoundPlan plan = form.findPlan(environment, history, null);
        if (plan == null) {
            return null;
        }
        BoundStatement bound = plan.getBoundStatement();
        List<@Nullable Object> values = new ArrayList<>();
        for (String text : form.literals().texts()) {
            values.add(TextFormat.parseValue(
                    text, bound.parameterTypes().get(values.size()), environment.literalTimeZone()));
        }
        plan.getQueries().checkParameterCasts(values, environment.timeZone());
        if (!plan.getQueries().acceptsParameterCalls(values)) {
            return null;
        }
        StatementHandle handle = new StatementHandle(statement, environment, plan, values);
        handle.literalForm = form;
        return handle;
    }

    public String getNormalizedText() {
        return (literalForm == null ? statement : literalForm.statement()).getNormalizedText();
    }

    /** Returns the parameters of the plan, given those of the client. */
    public List<@Nullable Object> convertParameters(List<@Nullable Object> parameters) {
        if (!extractedValues.isEmpty()) {
            return extractedValues;
        }
        if (listedWrite == null || ListedValues.findAmong(parameters) != null) {
            return parameters;
        }
        return List.of(
                listedWrite.literalValues != null
                        ? listedWrite.literalValues
                        : new ListedValues(listedWrite.rows, parameters));
    }

    /** The executions of a single row stay boxed, because a batch decodes them together. */
    @Override
    public @Nullable List<@Nullable Object> tryDecodeParameters(EncodedValues parameters) {
        if (listedWrite == null || listedWrite.literalValues != null || !listsSeveralRows()) {
            return null;
        }
        ListedValues values = new ListedValues(listedWrite.rows, parameters.copyBytes());
        try {
            var _ = values.decodeRows(plan.getBoundStatement().listedColumns(), parameters.timeZone());
            return List.of(values);
        } catch (WharfException _) {
            // Invalid input is an error of Bind, and a failing cast is one of Execute.
            return null;
        }
    }

    /** Returns whether this is a write that runs as its template, with more than one row. */
    public boolean listsSeveralRows() {
        return listedWrite != null && listedWrite.rows.getRowCount() > 1;
    }

    /** Returns the heap of a write's listed rows, which its template does not count. */
    public long estimateListedRowBytes() {
        if (listedWrite == null) {
            return 0;
        }
        return listedWrite.literalValues != null
                ? listedWrite.literalValues.getSizeBytes()
                : listedWrite.rows.getSizeBytes();
    }

    /** Returns the start of the text that the client sent. */
    public String getDisplayText() {
        return listedWrite == null ? truncateText(statement) : listedWrite.displayText;
    }

    private static String truncateText(SharedStatement statement) {
        ParsedStatement syntax = statement.getSyntax();
        return syntax.source()
                .substring(
                        syntax.startOffset(), Math.min(syntax.endOffset(), syntax.startOffset() + MAX_DISPLAY_LENGTH));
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
        return listedWrite == null ? parameterTypes : listedWrite.rows.getParameterTypes();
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
        return plan.getCommand() instanceof Command.CopyFrom copy && copy.bucket() == null;
    }

    /** Returns the plan of the last binding, which may be stale. The class of its command never changes. */
    public BoundPlan getLastPlan() {
        return plan;
    }

    /** Returns whether this is the first reference. Until the last is removed, {@code listener} gets the old and the new plan before each change, and rejects it by throwing. */
    public boolean addReference(BiConsumer<BoundPlan, BoundPlan> listener) {
        planListener = listener;
        return referenceCount++ == 0;
    }

    /** Returns whether this was the last reference. */
    public boolean removeReference() {
        if (--referenceCount > 0) {
            return false;
        }
        planListener = null;
        return true;
    }

    /** Returns the plan for {@code sessionEnvironment}, after a new binding if the last one is stale. */
    public BoundPlan refreshPlan(BindEnvironment sessionEnvironment, SchemaHistory history) {
        BindEnvironment environment = sessionEnvironment.withLiteralTimeZone(literalTimeZone);
        if (!plan.isValidFor(environment, history)) {
            BoundPlan newPlan = rebindPlan(environment, history);
            requireResultColumns(newPlan.getQueries().getResultColumns());
            if (planListener != null) {
                planListener.accept(plan, newPlan);
            }
            plan = newPlan;
        }
        return plan;
    }

    /** Keeps the shared form while its command is unchanged, because a catch-up compares the commands to detect conflicting DDL. */
    private BoundPlan rebindPlan(BindEnvironment environment, SchemaHistory history) {
        try {
            BoundPlan sharedPlan = literalForm == null ? null : literalForm.findPlan(environment, history, plan);
            if (sharedPlan != null && sharedPlan.getCommand().equals(plan.getCommand())) {
                return sharedPlan;
            }
        } catch (WharfException e) {
            // The statement's own plan gives any other error, with its position.
            if (e.getSqlState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
        }
        return statement.getPlan(environment, parameterTypes, history, plan);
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
