package io.wharf.sql.binder;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.data.Values;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;

/** Builds the conditions on the rows of the partitioned table {@code parent}. */
record Partitions(BindContext context, TableDefinition parent) {
    /** {@code table} is a partition or a partitioned table. */
    static Partitions of(BindContext context, TableDefinition table) {
        return new Partitions(context, context.getEnvironment().catalog().getStorageTable(table));
    }

    static void rejectOnly(QualifiedName name, RelationDefinition relation) {
        if (name.followsOnly() && relation instanceof TableDefinition table && table.isPartitioned()) {
            throw WharfException.createUnsupported("ONLY with a partitioned table");
        }
    }

    static List<Optional<String>> getBound(TableDefinition partition) {
        return ((TableVariant.Partition) Objects.requireNonNull(partition.variant())).values();
    }

    TableVariant.PartitionKey getKey() {
        return (TableVariant.PartitionKey) Objects.requireNonNull(parent.variant());
    }

    ColumnDefinition getKeyColumn() {
        return parent.getColumnById(getKey().columnId());
    }

    List<TableDefinition> listPartitions() {
        return context.getEnvironment().catalog().listPartitions(parent.id());
    }

    Object parseValue(String text) {
        return TextFormat.parseValue(text, getKeyColumn().type(), ZoneOffset.UTC);
    }

    /** Returns whether {@code row} belongs to {@code partition}. */
    Expression createCondition(TableDefinition partition, List<Expression> row) {
        return getBound(partition).isEmpty()
                ? new Expression.Comparison(ComparisonOperator.DISTINCT, testAllBounds(row), Expressions.TRUE)
                : testBound(getBound(partition), row);
    }

    /** Returns the rows of {@code partition} in {@code scan}. Its owner writes its policies, so those must not see the rows of other partitions. */
    Plan filterRows(TableDefinition partition, Plan.TableScan scan) {
        return new Plan.SecurityBarrier(
                SelectBinder.createFilter(scan, createCondition(partition, Field.referenceSymbols(scan.columns()))));
    }

    /** Returns an expression that is true if {@code target}, the table or a partition, accepts {@code row}, and otherwise error 23514. */
    Expression testNewRow(TableDefinition target, List<Expression> row) {
        if (!target.isPartition()
                && listPartitions().stream()
                        .anyMatch(partition -> getBound(partition).isEmpty())) {
            return Expressions.TRUE;
        }
        String message = target.isPartition()
                ? "new row for relation \"" + target.name() + "\" violates partition constraint"
                : "no partition of relation \"" + target.name() + "\" found for row";
        return WriteTarget.selectValue(
                List.of(new Expression.When(
                        target.isPartition() ? createCondition(target, row) : testAllBounds(row), Expressions.TRUE)),
                FunctionCatalog.createViolation(
                        FunctionCatalog.CHECK_VIOLATION,
                        message,
                        new WharfException.Subject(target.schemaName(), target.name(), null, null)));
    }

    /** Adjacent ranges are tested as one. */
    private Expression testAllBounds(List<Expression> row) {
        List<List<Optional<String>>> bounds = new ArrayList<>(Lists.transform(listPartitions(), Partitions::getBound));
        bounds.removeIf(List::isEmpty);
        if (getKey().isRange()) {
            bounds.sort(Comparator.comparing(
                    bound -> bound.getFirst().map(this::parseValue), Comparators.emptiesFirst(Values::compareValues)));
            for (int index = bounds.size() - 1; index > 0; index--) {
                if (bounds.get(index - 1).getLast().equals(bounds.get(index).getFirst())) {
                    bounds.set(
                            index - 1,
                            List.of(
                                    bounds.get(index - 1).getFirst(),
                                    bounds.remove(index).getLast()));
                }
            }
        }
        return bounds.isEmpty()
                ? Expressions.FALSE
                : Comparisons.combineAlternatives(
                        bounds.stream().map(bound -> testBound(bound, row)).toList());
    }

    private Expression testBound(List<Optional<String>> bound, List<Expression> row) {
        Expression key = row.get(parent.columns().indexOf(getKeyColumn()));
        BiFunction<String, Optional<String>, Optional<Expression>> compareKey =
                (symbol, value) -> value.map(text -> new Comparisons(context)
                        .compareValues(
                                symbol,
                                key,
                                new Expression.Constant(getKeyColumn().type(), parseValue(text))));
        return getKey().isRange()
                ? Expressions.combineConjuncts(List.of(
                        compareKey.apply(">=", bound.getFirst()).orElse(new Expression.Not(new Expression.IsNull(key))),
                        compareKey.apply("<", bound.getLast()).orElse(Expressions.TRUE)))
                : Comparisons.combineAlternatives(bound.stream()
                        .map(value -> compareKey.apply("=", value).orElse(new Expression.IsNull(key)))
                        .toList());
    }
}
