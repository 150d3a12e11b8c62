package io.wharf.sql.binder;

import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Chooses the {@link Write#inheritedColumnIndexes} of an update, whose old values its plan then need not read. */
final class InheritedValues {
    /** The required number of inherited columns is multiplied by the number of stored columns divided by this. */
    private static final int STORED_COLUMNS_PER_STEP = 10;

    private InheritedValues() {}

    /** Returns an expression that is NULL exactly if {@code newValue} yields {@code oldValue}, and otherwise equals it; or empty. */
    static Optional<Expression> removeOldValue(Expression newValue, Expression oldValue) {
        if (newValue.equals(oldValue)) {
            return Optional.of(Coercions.createNull(oldValue.type()));
        }
        if (newValue instanceof Expression.Coalesce(SqlType type, List<Expression> operands)
                && operands.getLast().equals(oldValue)) {
            List<Expression> replaced = new ArrayList<>(operands);
            replaced.set(operands.size() - 1, Coercions.createNull(oldValue.type()));
            return Optional.of(
                    operands.size() == 2 && operands.getFirst().type().equals(type)
                            ? operands.getFirst()
                            : new Expression.Coalesce(type, replaced));
        }
        return Optional.empty();
    }

    /** Returns whether the {@code output} of {@code plan} is a constant other than NULL, as the default of an omitted column mostly is. */
    static boolean isNonNullConstant(Plan plan, Symbol output) {
        return switch (plan) {
            case Plan.Project project ->
                project.assignments().stream()
                        .filter(assignment -> assignment.symbol().equals(output))
                        .anyMatch(assignment -> assignment.expression() instanceof Expression.Column(Symbol symbol)
                                ? isNonNullConstant(project.input(), symbol)
                                : isNonNullConstant(assignment.expression()));
            case Plan.Values values ->
                values.outputs().contains(output)
                        && values.rows().stream()
                                .allMatch(row -> isNonNullConstant(
                                        row.get(values.outputs().indexOf(output))));
            default -> false;
        };
    }

    private static boolean isNonNullConstant(Expression value) {
        return switch (value) {
            case Expression.Constant constant -> constant.value() != null;
            // The JSON value null casts to NULL.
            case Expression.Cast cast ->
                cast.operand().type().kind() != TypeKind.JSONB && isNonNullConstant(cast.operand());
            case Expression.Call call -> call.function().name().equals("now");
            default -> false;
        };
    }

    /**
     * Returns the value of each column that {@code table}'s new rows inherit, by its index, or no value if they are few and small.
     *
     * @param storedValues for a column index, the new value with NULL in place of the old one, if there is such an expression
     */
    static Map<Integer, Expression> selectColumns(
            TableDefinition table, BindEnvironment environment, IntFunction<Optional<Expression>> storedValues) {
        int minColumnCount = environment.minInheritedColumnCount();
        Set<Integer> largeIds = minColumnCount == Integer.MAX_VALUE
                ? Set.of()
                : environment.largeColumnIds().apply(table.id());
        // A generated key can change although no statement assigns it.
        if ((table.columns().size() < minColumnCount && largeIds.isEmpty())
                || table.primaryKey().stream()
                        .anyMatch(index -> table.columns().get(index).generation() != null)) {
            return Map.of();
        }
        BitSet indexedIds = table.getIndexedColumnIds();
        Map<Integer, Expression> valuesByIndex = new TreeMap<>();
        IntStream.range(0, table.columns().size())
                .filter(index -> !indexedIds.get(table.columns().get(index).id()))
                .forEach(index -> storedValues
                        .apply(index)
                        .filter(InheritedValues::isRepeatable)
                        .ifPresent(value -> valuesByIndex.put(index, value)));
        long stepCount = Math.max(1, (table.columns().size() - valuesByIndex.size()) / STORED_COLUMNS_PER_STEP);
        boolean inheritsLargeValue = valuesByIndex.keySet().stream()
                .anyMatch(index -> largeIds.contains(table.columns().get(index).id()));
        return inheritsLargeValue || valuesByIndex.size() >= minColumnCount * stepCount ? valuesByIndex : Map.of();
    }

    /** CHECK constraints and RETURNING evaluate the value again, with the old one. */
    private static boolean isRepeatable(Expression value) {
        return Expressions.getVolatility(value) != Volatility.VOLATILE
                && !Expressions.anyMatch(value, node -> Expressions.getSubquery(node) != null);
    }
}
