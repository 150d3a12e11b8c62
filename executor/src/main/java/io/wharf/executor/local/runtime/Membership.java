package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plans;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A test whether {@code operands} are in a set that is the same for all rows: IN with a list or a subquery, {@code = ANY},
 * or, if {@code negated}, {@code <> ALL}.
 */
public record Membership(Expression source, List<Expression> operands, boolean negated) {
    /** The members in the operands' layout. {@code table} is null if the set itself is NULL. */
    private record MemberSet(@Nullable GroupTable table, boolean empty, boolean hasNull) {}

    /** Returns null if {@code expression} is no such test. */
    public static @Nullable Membership findMembership(Expression expression) {
        return switch (expression) {
            case Expression.InList list -> new Membership(list, List.of(list.operand()), false);
            case Expression.ArrayComparison comparison ->
                createQuantified(comparison, List.of(comparison.operand()), comparison.operator(), comparison.all());
            case Expression.SubqueryComparison comparison ->
                createQuantified(comparison, comparison.operands(), comparison.operator(), comparison.all());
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

    /** Returns the distinct members, in the operands' types. A member that equals no value of those types has a NULL. */
    public RowBatch getMembers(Execution execution) {
        GroupTable table = getMemberSet(execution).table();
        return (table == null ? new GroupTable(getOperandTypes()) : table).getKeys();
    }

    ColumnVector evaluate(Rows rows, Execution execution) {
        MemberSet members = getMemberSet(execution);
        RowBatch values = Evaluator.evaluateVectors(operands, rows, execution);
        boolean[] nullRows = Vectors.findNullRows(values);
        if (operands.size() > 1 && (members.hasNull() || hasAny(nullRows))) {
            throw new FallbackException("a row comparison meets a NULL");
        }
        int[] groupIds = members.table() == null ? null : members.table().findGroups(values);
        Booleans result = new Booleans(values.rowCount());
        for (int index = 0; index < values.rowCount(); index++) {
            boolean found = groupIds != null && !nullRows[index] && groupIds[index] != GroupTable.ABSENT;
            if (!found && !members.empty() && (members.hasNull() || nullRows[index])) {
                result.setNull(index);
            } else {
                result.setValue(index, found != negated);
            }
        }
        return result.build();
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
            return new MemberSet(null, false, true);
        }
        List<SqlType> types = getOperandTypes();
        GroupTable table = new GroupTable(types);
        boolean hasNull = false;
        for (RowBatch batch : batches) {
            hasNull |= hasAny(Vectors.findNullRows(batch));
            table.addGroups(Vectors.convertExactly(batch, types));
        }
        return new MemberSet(table, table.getGroupCount() == 0, hasNull);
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
                    .map(item -> new RowBatch(
                            List.of(Vectors.createSingleton(item.type(), Evaluator.evaluateScalar(item, execution))),
                            1))
                    .toList();
        }
        Expression array = ((Expression.ArrayComparison) source).array();
        if (Evaluator.evaluateScalar(array, execution) instanceof List<?> elements) {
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
