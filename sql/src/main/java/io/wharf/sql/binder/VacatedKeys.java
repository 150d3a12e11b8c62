package io.wharf.sql.binder;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the proposed rows of an upsert whose conflicting row has got another key from an earlier one. They are inserted, although all
 * proposed rows are joined to one snapshot.
 */
record VacatedKeys(BindContext context, TableDefinition table, IndexDefinition arbiter) {
    /**
     * The join of the proposed rows to their conflicting rows, and expressions over it.
     *
     * @param isNew whether the proposed row has no conflict
     * @param address that of the conflicting row, whose columns are {@code oldRow}; all are NULL without a conflict
     * @param condition the WHERE of DO UPDATE
     */
    record Conflicts(
            Plan rows,
            Expression isNew,
            Expression address,
            List<Expression> oldRow,
            List<Expression> updatedRow,
            Expression condition) {}

    /** Returns whether {@code updatedRow} may have another key in the arbiter than {@code oldRow} and {@code proposedRow}. */
    boolean mayChangeKey(List<Expression> oldRow, List<Expression> proposedRow, List<Expression> updatedRow) {
        return listInputsByExpression().stream()
                .anyMatch(indexes -> !hasSameValues(updatedRow, oldRow, indexes)
                        && !hasSameValues(updatedRow, proposedRow, indexes));
    }

    private static boolean hasSameValues(List<Expression> row, List<Expression> otherRow, List<Integer> indexes) {
        return indexes.stream().allMatch(index -> row.get(index).equals(otherRow.get(index)));
    }

    /** Returns {@code joined} without the conflicts for vacated keys. Its rows must have the order of the source among equal keys. */
    Conflicts removeVacatedConflicts(Conflicts joined) {
        Symbol rowNumber = context.createSymbol(SqlType.BIGINT);
        Projection decided = Projection.extendInput(
                context, new Plan.Window(joined.rows, List.of(WindowCall.createRowNumber(rowNumber, List.of()))));
        Expression updatesRow = new Expression.Column(decided.add(WriteTarget.selectValue(
                List.of(
                        new Expression.When(joined.isNew, Expressions.FALSE),
                        new Expression.When(joined.condition, Expressions.TRUE)),
                Expressions.FALSE)));
        // The new key may be volatile, so the stored row gets the values that are compared.
        Projection updated = Projection.extendInput(context, decided.build());
        List<Expression> updatedRow = new ArrayList<>(joined.updatedRow);
        for (int index : listInputsByExpression().stream()
                .flatMap(List::stream)
                .distinct()
                .toList()) {
            updatedRow.set(
                    index,
                    new Expression.Column(updated.add(InsertBinder.guardValue(updatesRow, updatedRow.get(index)))));
        }
        Projection compared = Projection.extendInput(context, updated.build());
        Symbol vacatingNumber = compared.add(Expressions.guardValue(
                WriteTarget.selectValue(
                        List.of(new Expression.When(
                                testSameKey(joined.oldRow, addGeneratedKeys(updatedRow)),
                                Coercions.createNull(SqlType.BIGINT))),
                        new Expression.Column(rowNumber)),
                updatesRow));
        Symbol firstVacatingNumber = context.createSymbol(SqlType.BIGINT);
        WindowCall firstVacating = new WindowCall(
                firstVacatingNumber,
                FunctionCatalog.resolveAggregate("min", List.of(SqlType.BIGINT)),
                List.of(vacatingNumber),
                null,
                List.of(compared.add(joined.address)),
                List.of(),
                WindowCall.Frame.createUnbounded(WindowCall.Exclusion.NO_OTHERS));
        Plan rows = new Plan.Sort(
                new Plan.Window(compared.build(), List.of(firstVacating)),
                List.of(new SortKey(rowNumber, false, false)));
        Expression isVacated = new Expression.Comparison(
                ComparisonOperator.LESS, new Expression.Column(firstVacatingNumber), new Expression.Column(rowNumber));
        Expression address = clearValue(isVacated, joined.address);
        return new Conflicts(
                rows,
                new Expression.IsNull(address),
                address,
                joined.oldRow.stream()
                        .map(value -> clearValue(isVacated, value))
                        .toList(),
                updatedRow,
                updatesRow);
    }

    private Expression testSameKey(List<Expression> oldRow, List<Expression> updatedRow) {
        BoundIndex before = BoundIndex.bindIndex(context, table, arbiter, oldRow);
        BoundIndex after = BoundIndex.bindIndex(context, table, arbiter, updatedRow);
        List<Expression> conjuncts = new ArrayList<>(List.of(after.predicate()));
        for (int index = 0; index < before.keys().size(); index++) {
            conjuncts.add(new Expression.Comparison(
                    ComparisonOperator.NOT_DISTINCT,
                    before.keys().get(index),
                    after.keys().get(index)));
        }
        return Expressions.combineConjuncts(conjuncts);
    }

    /** Returns {@code row} with the values of the arbiter's generated columns, which {@link WriteTarget} computes only later. */
    private List<Expression> addGeneratedKeys(List<Expression> row) {
        GeneratedColumns generated = new GeneratedColumns(context, table);
        List<Expression> completed = new ArrayList<>(row);
        for (ColumnDefinition column : generated.listColumns()) {
            if (arbiter.columnIds().contains(column.id())) {
                completed.set(table.columns().indexOf(column), generated.computeValue(column, row));
            }
        }
        return completed;
    }

    /** Returns, for each key of the arbiter and each conjunct of its predicate, the indexes of the assignable columns that determine its value. */
    private List<List<Integer>> listInputsByExpression() {
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        BoundIndex bound = BoundIndex.bindIndex(context, table, arbiter, Field.referenceSymbols(symbols));
        GeneratedColumns generated = new GeneratedColumns(context, table);
        // Both conflicting rows satisfy each conjunct of the predicate.
        return Stream.concat(bound.keys().stream(), Expressions.splitConjuncts(bound.predicate()).stream())
                .map(expression -> Expressions.getReferencedSymbols(expression).stream()
                        .flatMap(symbol -> generated.listInputIndexes(symbols.indexOf(symbol)).stream())
                        .toList())
                .toList();
    }

    private static Expression clearValue(Expression condition, Expression value) {
        return Expressions.createCase(condition, Coercions.createNull(value.type()), value);
    }
}
