package io.wharf.sql.binder;

import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a write can be restricted to some primary keys: the rows of {@code source}, which have the key {@code keys}.
 *
 * @param matchesEveryRow false if a source row may fail to match the target row that has its key
 */
record KeyRestriction(Plan source, List<Expression> keys, boolean matchesEveryRow) {
    /** Returns whether {@code newRow} has, in each key column, one of the two given expressions for that key. */
    static boolean keepsKey(
            TableDefinition table, List<Expression> newRow, List<Expression> oldRow, List<Expression> sourceKeys) {
        return IntStream.range(0, sourceKeys.size()).allMatch(position -> {
            int index = table.primaryKey().get(position);
            Expression value = newRow.get(index);
            return value.equals(oldRow.get(index))
                    || value.equals(sourceKeys.get(position))
                    || (value instanceof Expression.Cast cast
                            && cast.operand().equals(sourceKeys.get(position))
                            && isLossless(cast));
        });
    }

    /** Returns whether the cast either keeps the value or fails. */
    private static boolean isLossless(Expression.Cast cast) {
        SqlType source = cast.operand().type();
        return Comparisons.isDirectlyComparable(source, SqlType.BIGINT)
                ? Comparisons.isDirectlyComparable(cast.type(), SqlType.BIGINT)
                : Comparisons.isDirectlyComparable(source, SqlType.TEXT)
                        && cast.type().equals(SqlType.TEXT);
    }

    static List<Expression> selectKey(TableDefinition table, List<Expression> row) {
        return table.primaryKey().stream().map(row::get).toList();
    }

    /** Returns {@code changes} over only the source rows whose key is in {@link Write#RESTRICTED_KEYS_NAME}. */
    Plan restrictPlan(BindContext context, TableDefinition table, Plan changes) {
        List<SqlType> keyTypes =
                table.primaryKey().stream().map(table.getColumnTypes()::get).toList();
        Plan restrictedKeys = new Plan.InputRelation(Write.RESTRICTED_KEYS_NAME, context.createSymbols(keyTypes));
        return replaceSource(
                changes,
                new Plan.Filter(
                        source,
                        new Expression.SubqueryComparison(ComparisonOperator.EQUAL, false, keys, restrictedKeys)));
    }

    private Plan replaceSource(Plan plan, Plan replacement) {
        return plan.equals(source) ? replacement : Plans.mapInputs(plan, input -> replaceSource(input, replacement));
    }
}
