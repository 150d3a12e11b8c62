package io.wharf.executor.local.operator;

import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.runtime.DictionaryEvaluation;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Transforms rows one by one: the output for a set of rows is the union of the outputs for each. */
public sealed interface Step permits Step.Filter, Step.Project, JoinStep, LateralStep, ExistsStep {
    Rows transformRows(Rows rows, Execution execution);

    static Rows applySteps(List<Step> steps, Rows input, Execution execution) {
        Rows rows = input;
        for (Step step : steps) {
            rows = step.transformRows(rows, execution);
        }
        return rows;
    }

    /** Returns the plan fragments and expressions that determine what the step computes. */
    List<Object> getDefinition();

    /** Returns whether the step removes no row and adds none of {@code symbols}, so that it does not affect their values. */
    default boolean isRedundantFor(Set<Symbol> symbols) {
        return false;
    }

    /** Adds to {@code symbols} what the step reads to compute those. */
    default void addReferencedSymbols(Set<Symbol> symbols) {
        for (Object part : getDefinition()) {
            switch (part) {
                case Expression expression -> symbols.addAll(Expressions.getReferencedSymbols(expression));
                case Plan plan -> symbols.addAll(Plans.getFreeSymbols(plan));
                default -> {}
            }
        }
    }

    default boolean isVolatile() {
        return getDefinition().stream()
                .anyMatch(part -> part instanceof Expression expression
                        && Expressions.getVolatility(expression) == Volatility.VOLATILE);
    }

    record Filter(Expression condition) implements Step {
        @Override
        public Rows transformRows(Rows rows, Execution execution) {
            return Evaluator.filterRows(condition, rows, execution);
        }

        @Override
        public List<Object> getDefinition() {
            return List.of("filter", condition);
        }
    }

    /** Adds columns. If {@code hasVolatile}, they are computed at once, so that each row keeps its values. */
    record Project(List<Plan.Assignment> assignments, boolean hasVolatile) implements Step {
        @Override
        public Rows transformRows(Rows rows, Execution execution) {
            Rows projected = new Rows(rows.getRowCount()) {
                @Override
                protected @Nullable ColumnVector computeColumn(Symbol symbol) {
                    Expression expression = findExpression(symbol);
                    return expression == null
                            ? rows.findColumn(symbol)
                            : Evaluator.evaluateVector(expression, rows, execution);
                }

                @Override
                public long @Nullable [] findValueIds(Symbol symbol) {
                    Expression expression = findExpression(symbol);
                    if (expression == null) {
                        return rows.findValueIds(symbol);
                    }
                    Symbol source = DictionaryEvaluation.findSoleColumn(expression);
                    long[] ids = source == null ? null : rows.findValueIds(source);
                    return ids == null ? super.findValueIds(symbol) : ids;
                }

                @Override
                public @Nullable ColumnVector findSortValues(Symbol symbol) {
                    ColumnVector values = switch (findExpression(symbol)) {
                        case null -> rows.findSortValues(symbol);
                        case Expression.Column column -> rows.findSortValues(column.symbol());
                        default -> null;
                    };
                    return values == null ? findColumn(symbol) : values;
                }

                @Override
                public Rows selectRows(int[] indexes, int count) {
                    return transformRows(rows.selectRows(indexes, count), execution);
                }
            };
            if (!hasVolatile) {
                return projected;
            }
            List<Symbol> symbols =
                    assignments.stream().map(Plan.Assignment::symbol).toList();
            return Rows.combineColumns(Rows.of(symbols, projected.getColumns(symbols)), rows);
        }

        @Override
        public void addReferencedSymbols(Set<Symbol> symbols) {
            for (Plan.Assignment assignment : assignments) {
                if (symbols.contains(assignment.symbol())) {
                    symbols.addAll(Expressions.getReferencedSymbols(assignment.expression()));
                }
            }
        }

        @Nullable
        Expression findExpression(Symbol symbol) {
            for (Plan.Assignment assignment : assignments) {
                if (assignment.symbol().id() == symbol.id()) {
                    return assignment.expression();
                }
            }
            return null;
        }

        @Override
        public List<Object> getDefinition() {
            List<Object> definition = new ArrayList<>();
            assignments.forEach(assignment -> definition.addAll(List.of(assignment.symbol(), assignment.expression())));
            return definition;
        }
    }
}
