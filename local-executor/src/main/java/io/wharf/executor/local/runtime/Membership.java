package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.rewrite.TupleList;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plans;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A test whether {@code operands} are in a set that is the same for all rows: IN with values, tuples or a subquery, {@code = ANY},
 * or, if {@code negated}, {@code <> ALL}.
 */
public record Membership(Expression source, List<Expression> operands, boolean negated) {
    /**
     * @param table the members that the operands' layout can hold; null if the set itself is NULL
     * @param inexactMembers the batches with other members, which can still make a comparison of rows NULL
     */
    private record MemberSet(
            @Nullable GroupTable table, List<ConvertedMembers> inexactMembers, boolean empty, boolean hasNull) {}

    /** In {@code converted}, a value of {@code original} that the operands' layout cannot hold is NULL. */
    private record ConvertedMembers(RowBatch original, RowBatch converted) {}

    /** Comparing a row with this many members costs as much as processing one row. */
    private static final int COMPARISONS_PER_ROW = 8;

    /** Returns null if {@code expression} is no such test. */
    public static @Nullable Membership findMembership(Expression expression) {
        return switch (expression) {
            case Expression.InList list -> new Membership(list, List.of(list.operand()), false);
            case Expression.ArrayComparison comparison ->
                createQuantified(comparison, List.of(comparison.operand()), comparison.operator(), comparison.all());
            case Expression.SubqueryComparison comparison ->
                createQuantified(comparison, comparison.operands(), comparison.operator(), comparison.all());
            case Expression.Or or -> {
                TupleList list = TupleList.findTuples(or);
                yield list == null ? null : new Membership(or, list.operands(), false);
            }
            default -> null;
        };
    }

    static Membership of(Expression expression) {
        return Objects.requireNonNull(findMembership(expression));
    }

    private static @Nullable Membership createQuantified(
            Expression source, List<Expression> operands, ComparisonOperator operator, boolean all) {
        return operator == (all ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)
                ? new Membership(source, operands, all)
                : null;
    }

    /** Returns whether the set refers to no column and is not volatile, as evaluation requires. */
    public boolean hasConstantSet() {
        if (source instanceof Expression.Or) {
            return true;
        }
        if (source instanceof Expression.SubqueryComparison comparison) {
            return Plans.getFreeSymbols(comparison.query()).isEmpty();
        }
        List<Expression> items = source instanceof Expression.InList list
                ? list.items()
                : List.of(((Expression.ArrayComparison) source).array());
        return items.stream()
                .allMatch(item -> Expressions.getReferencedSymbols(item).isEmpty()
                        && Expressions.getVolatility(item) != Volatility.VOLATILE);
    }

    /** Returns the distinct members, in the operands' types. It omits those that equal no value of those types. */
    public RowBatch getMembers(Execution execution) {
        GroupTable table = getMemberSet(execution).table();
        return (table == null ? new GroupTable(getOperandTypes()) : table).getKeys();
    }

    ColumnVector evaluate(Rows rows, Execution execution) {
        return evaluate(rows, false, execution);
    }

    /** If {@code isFilter}, the result may be NULL instead of FALSE, which saves a pass over the members for a row with a NULL. */
    ColumnVector evaluate(Rows rows, boolean isFilter, Execution execution) {
        MemberSet members = getMemberSet(execution);
        RowBatch values = Evaluator.evaluateVectors(operands, rows, execution);
        boolean[] nullRows = Vectors.findNullRows(values);

        int[] groupIds = members.table() == null ? null : members.table().findGroups(values);
        Booleans result = new Booleans(values.rowCount());
        for (int index = 0; index < values.rowCount(); index++) {
            boolean found = groupIds != null && !nullRows[index] && groupIds[index] != GroupTable.ABSENT;
            if (!found
                    && !members.empty()
                    && (members.hasNull() || nullRows[index])
                    && (operands.size() == 1
                            || (isFilter && !negated)
                            || matchesApartFromNulls(values, index, members, execution))) {
                result.setNull(index);
            } else {
                result.setValue(index, found != negated);
            }
        }
        return result.build();
    }

    /** Returns whether a member equals row {@code index} of {@code values} in all columns in which neither is NULL. */
    private static boolean matchesApartFromNulls(RowBatch values, int index, MemberSet members, Execution execution) {
        RowBatch keys = Objects.requireNonNull(members.table()).getKeys();
        return matchesApartFromNulls(values, index, new ConvertedMembers(keys, keys), execution)
                || members.inexactMembers().stream()
                        .anyMatch(batch -> matchesApartFromNulls(values, index, batch, execution));
    }

    private static boolean matchesApartFromNulls(
            RowBatch values, int index, ConvertedMembers members, Execution execution) {
        RowBatch keys = members.converted();
        execution.chargeRows(Math.ceilDiv(keys.rowCount(), COMPARISONS_PER_ROW));
        for (int memberIndex = 0; memberIndex < keys.rowCount(); memberIndex++) {
            boolean matches = true;
            for (int columnIndex = 0; matches && columnIndex < keys.columns().size(); columnIndex++) {
                ColumnVector value = values.getColumn(columnIndex);
                ColumnVector key = keys.getColumn(columnIndex);
                matches = value.isNull(index)
                        || members.original().getColumn(columnIndex).isNull(memberIndex)
                        || Vectors.areNotDistinct(value, index, key, memberIndex);
            }
            if (matches) {
                return true;
            }
        }
        return false;
    }

    private List<SqlType> getOperandTypes() {
        return operands.stream().map(Expression::type).toList();
    }

    private MemberSet getMemberSet(Execution execution) {
        return execution.memoize(source, MemberSet.class, () -> buildMemberSet(execution));
    }

    private MemberSet buildMemberSet(Execution execution) {
        List<RowBatch> batches = evaluateMembers(execution);
        if (batches == null) {
            return new MemberSet(null, List.of(), false, true);
        }
        List<SqlType> types = getOperandTypes();
        GroupTable table = new GroupTable(types);
        List<ConvertedMembers> inexactMembers = new ArrayList<>();
        boolean hasNull = false;
        for (RowBatch batch : batches) {
            hasNull |= hasAny(Vectors.findNullRows(batch));
            RowBatch converted = Vectors.convertExactly(batch, types);
            RowBatch exactMembers = selectExactMembers(batch, converted);
            table.addGroups(exactMembers);
            if (exactMembers.rowCount() < batch.rowCount()) {
                inexactMembers.add(new ConvertedMembers(batch, converted));
            }
        }
        return new MemberSet(table, inexactMembers, batches.stream().allMatch(batch -> batch.rowCount() == 0), hasNull);
    }

    /** Omits each member with a value that the conversion has replaced by NULL. */
    private static RowBatch selectExactMembers(RowBatch members, RowBatch converted) {
        IntArrayList indexes = new IntArrayList(members.rowCount());
        for (int index = 0; index < members.rowCount(); index++) {
            boolean isExact = true;
            for (int columnIndex = 0; columnIndex < members.columns().size(); columnIndex++) {
                isExact &= converted.getColumn(columnIndex).isNull(index)
                        == members.getColumn(columnIndex).isNull(index);
            }
            if (isExact) {
                indexes.add(index);
            }
        }
        return indexes.size() == members.rowCount() ? converted : converted.gather(indexes.elements(), indexes.size());
    }

    private static RowBatch evaluateTuple(List<Expression> items, Execution execution) {
        List<ColumnVector> columns = new ArrayList<>(items.size());
        for (Expression item : items) {
            columns.add(Vectors.createSingleton(item.type(), Evaluator.evaluateInAdvance(item, execution)));
        }
        return new RowBatch(columns, 1);
    }

    /** Returns null for a NULL array. */
    private @Nullable List<RowBatch> evaluateMembers(Execution execution) {
        if (source instanceof Expression.SubqueryComparison comparison) {
            return List.of(execution
                    .getSubquery(comparison.query())
                    .operator()
                    .execute(execution)
                    .getColumns(comparison.query().outputs()));
        }
        if (source instanceof Expression.InList list) {
            return list.items().stream()
                    .map(item -> evaluateTuple(List.of(item), execution))
                    .toList();
        }
        if (source instanceof Expression.Or or) {
            return Objects.requireNonNull(TupleList.findTuples(or)).tuples().stream()
                    .map(tuple -> evaluateTuple(tuple, execution))
                    .toList();
        }
        Expression array = ((Expression.ArrayComparison) source).array();
        if (Evaluator.evaluateInAdvance(array, execution) instanceof List<?> elements) {
            return List.of(new RowBatch(
                    List.of(ColumnVector.of(Objects.requireNonNull(array.type().elementType()), elements)),
                    elements.size()));
        }
        return null;
    }

    private static boolean hasAny(boolean[] flags) {
        return com.google.common.primitives.Booleans.contains(flags, true);
    }
}
