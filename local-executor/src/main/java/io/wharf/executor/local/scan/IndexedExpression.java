package io.wharf.executor.local.scan;

import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SessionContext;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.executor.local.runtime.DetachedSession;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.runtime.TimeArithmetic;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression of one column that depends on no setting, in a form that is equal for all statements that use it. */
record IndexedExpression(Symbol argument, Expression body) implements ColumnFunction {
    private static final SessionContext SESSION = new DetachedSession(ZoneOffset.UTC, 0, 0, "", "", 0);

    /** Queries share the build of an index, so none of them can cancel it. */
    private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(2);

    /** The casts from and to other types can depend on the time zone, the clock or the catalog. */
    private static final Set<TypeKind> IMMUTABLE_CAST_KINDS = Set.of(
            TypeKind.BOOLEAN,
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.NUMERIC,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.CHAR,
            TypeKind.UUID,
            TypeKind.JSON,
            TypeKind.JSONB);

    /** Returns the column of {@code scan} of which {@code expression} is an indexable function, or null. */
    static @Nullable ColumnDefinition findColumn(Plan.TableScan scan, Expression expression) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(expression);
        ColumnDefinition column = symbols.size() == 1 && isImmutable(expression)
                ? ScanColumns.findColumn(scan, symbols.iterator().next())
                : null;
        // The range of a time bucket needs no index.
        return column == null || TimeArithmetic.isTemporal(column.type()) ? null : column;
    }

    /** {@code expression} is a function of {@code column}. */
    static IndexedExpression bindExpression(Expression expression, ColumnDefinition column, Execution execution) {
        Symbol argument = new Symbol(0, column.type());
        return new IndexedExpression(argument, Expressions.rewrite(expression, node -> switch (node) {
            case Expression.Column _ -> new Expression.Column(argument);
            case Expression.Parameter _ ->
                new Expression.Constant(node.type(), Evaluator.evaluateScalar(node, execution));
            default -> node;
        }));
    }

    @Override
    public @Nullable ColumnVector tryApply(ColumnVector values) {
        // A file can be warmed for a function that was used before the column's type changed.
        if (!values.getType().hasSameRepresentation(argument.type())) {
            return null;
        }
        long startNanos = System.nanoTime();
        Runnable checkDeadline = () -> {
            if (System.nanoTime() - startNanos > BATCH_TIMEOUT.toNanos()) {
                throw new FallbackException("the function is too slow to index");
            }
        };
        try {
            return CancellationPoints.runCancellable(
                    checkDeadline,
                    () -> Execution.runWithinMemoryBudget(() -> Evaluator.evaluateVector(
                            body,
                            Rows.of(List.of(argument), new RowBatch(List.of(values), values.size())),
                            Execution.createDetached(SESSION))));
        } catch (WharfException | FallbackException failure) {
            return null;
        }
    }

    /** A parameter is allowed only as the name of a JSON field, which seldom varies, since each value needs its own index. */
    private static boolean isImmutable(Expression expression) {
        return switch (expression) {
            case Expression.Constant _, Expression.Column _ -> true;
            case Expression.Call(var function, var arguments) ->
                function.volatility() == Volatility.IMMUTABLE
                        // As in PostgreSQL, these are immutable although a zone abbreviation depends on the session's
                        // zone.
                        && Stream.concat(function.argumentTypes().stream(), Stream.of(function.resultType()))
                                .noneMatch(type -> type.kind().hasTimeZone())
                        && arguments.stream()
                                .allMatch(operand -> isImmutable(operand)
                                        || (operand instanceof Expression.Parameter
                                                && function.name().startsWith("->")));
            case Expression.Cast cast ->
                IMMUTABLE_CAST_KINDS.contains(cast.type().kind())
                        && IMMUTABLE_CAST_KINDS.contains(cast.operand().type().kind())
                        && isImmutable(cast.operand());
            case Expression.Coalesce coalesce -> coalesce.operands().stream().allMatch(IndexedExpression::isImmutable);
            default -> false;
        };
    }
}
