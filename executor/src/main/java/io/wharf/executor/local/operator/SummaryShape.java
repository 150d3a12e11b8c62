package io.wharf.executor.local.operator;

import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a zone's summary depends on, apart from the zone's rows and its open ranges. Statements with the same structure
 * share one {@code token}.
 *
 * @param boundValues the parts of the steps that are the same for all rows but not for all executions, such as parameters and {@code current_date}
 * @param joinedTableIds the other tables that the steps read
 */
record SummaryShape(Object token, List<Expression> boundValues, List<Long> joinedTableIds) {
    /** Returns null if the summary also depends on a setting, an outer query, an input relation or chance. */
    static @Nullable SummaryShape findShape(Pipeline pipeline, Object summaryDefinition, SummaryCache cache) {
        Analysis analysis = new Analysis();
        List<Object> definition = new ArrayList<>(List.of(pipeline.access().getScan(), summaryDefinition));
        analysis.definedSymbols.addAll(pipeline.access().getScan().outputs());
        for (Step step : pipeline.steps()) {
            definition.add(step.getDefinition());
            for (Object part : step.getDefinition()) {
                switch (part) {
                    case Symbol symbol -> analysis.definedSymbols.add(symbol);
                    case Expression expression -> analysis.visitExpression(expression);
                    case Plan plan -> analysis.visitPlan(plan);
                    default -> {}
                }
            }
        }
        if (!analysis.repeatable || !analysis.definedSymbols.containsAll(analysis.usedSymbols)) {
            return null;
        }
        return new SummaryShape(
                cache.internDefinition(definition), List.copyOf(analysis.boundValues), List.copyOf(analysis.tableIds));
    }

    /** Returns the shape of a summary that also depends on {@code value}. */
    SummaryShape addValue(Object value) {
        return new SummaryShape(List.of(token, value), boundValues, joinedTableIds);
    }

    /** Returns a value that is equal for two executions only if their steps compute the same function, or null if a value fails. */
    @Nullable
    List<Object> bindValues(Execution execution) {
        ExecutionContext context = execution.getContext();
        List<Object> values = new ArrayList<>(List.of(token, context.session().getTimeZone()));
        try {
            for (Expression value : boundValues) {
                values.add(Optional.ofNullable(Evaluator.evaluateScalar(value, execution)));
            }
        } catch (WharfException failure) {
            // No row may need the value.
            return null;
        }
        joinedTableIds.forEach(tableId -> values.add(context.snapshot().getTable(tableId)));
        return values;
    }

    private static final class Analysis {
        private final Set<Symbol> definedSymbols = new HashSet<>();
        private final Set<Symbol> usedSymbols = new HashSet<>();
        private final Set<Expression> boundValues = new LinkedHashSet<>();
        private final Set<Long> tableIds = new LinkedHashSet<>();
        private boolean repeatable = true;

        void visitPlan(Plan plan) {
            definedSymbols.addAll(plan.outputs());
            repeatable &= !(plan instanceof Plan.InputRelation || plan instanceof Plan.CommonTableScan);
            if (plan instanceof Plan.TableScan scan) {
                tableIds.add(scan.table().id());
            }
            Plans.getExpressions(plan).forEach(this::visitExpression);
            Plans.getInputs(plan).forEach(this::visitPlan);
        }

        void visitExpression(Expression expression) {
            if (expression instanceof Expression.Constant) {
                return;
            }
            if (Expressions.isRepeatable(expression)
                    && Expressions.getReferencedSymbols(expression).isEmpty()) {
                boundValues.add(expression);
                return;
            }
            switch (expression) {
                case Expression.Column column -> usedSymbols.add(column.symbol());
                case Expression.Call call -> repeatable &= isRepeatable(call.function());
                case Expression.Cast cast ->
                    repeatable &= cast.operand().type().getVectorKind() != VectorKind.BYTES
                            || cast.type().getVectorKind() == VectorKind.BYTES;
                default -> {}
            }
            Expressions.getOperands(expression).forEach(this::visitExpression);
            Plan subquery = Expressions.getSubquery(expression);
            if (subquery != null) {
                visitPlan(subquery);
            }
        }

        /** A stable function of a timestamptz depends on the time zone, which is part of the key; only {@code age} also reads the clock. */
        private static boolean isRepeatable(ScalarFunction function) {
            return function.volatility() == Volatility.IMMUTABLE
                    || (function.volatility() == Volatility.STABLE
                            && !function.name().equals("age")
                            && function.argumentTypes().stream().anyMatch(type -> type.kind() == TypeKind.TIMESTAMPTZ));
        }
    }
}
