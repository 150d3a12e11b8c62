package io.wharf.engine.views;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A set of keys, to which it restricts plans. NULL equals NULL. Besides the join with the keys, a restricted plan has their values or
 * their range as a filter, with which executors search indexes and skip files.
 */
final class KeyRestriction {
    private static final int MAX_LISTED_KEY_COUNT = 5000;
    private static final Set<TypeKind> RANGE_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

    /** {@code condition} maps a key column to a test that its values other than NULL pass. */
    private record KeyColumn(boolean hasNull, UnaryOperator<Expression> condition) {}

    private final RefreshTables tables;
    private final RefreshTables.StoredRows keys;
    private final List<SqlType> types;
    private final List<KeyColumn> columns;

    /** Each of {@code plans} has the keys as its outputs, of which there is at least one. Keys may repeat. */
    KeyRestriction(RefreshTables tables, List<Plan> plans) {
        this.tables = tables;
        types = plans.getFirst().getOutputTypes();
        RefreshTables.StoredRows stored = tables.storeRows(
                plans.stream().map(KeyRestriction::removeDuplicates).toList());
        keys = plans.size() == 1 || stored.rowCount() <= 1
                ? stored
                : tables.storeRows(removeDuplicates(scanKeys(stored)));
        columns = isEmpty() ? List.of() : isListed() ? listValues() : findRanges();
    }

    /** Returns the set of the values of {@code keys} in {@code rows}. */
    static KeyRestriction collectKeys(RefreshTables tables, List<Plan> rows, List<Expression> keys) {
        return new KeyRestriction(
                tables,
                rows.stream()
                        .map(plan -> Calls.projectValues(plan, keys, tables.symbols))
                        .toList());
    }

    private static Plan removeDuplicates(Plan plan) {
        return Calls.groupRows(plan, plan.outputs(), List.of());
    }

    private Plan scanKeys(RefreshTables.StoredRows rows) {
        return tables.scanTable(
                rows.table(), types.stream().map(tables.symbols::createSymbol).toList());
    }

    boolean isEmpty() {
        return keys.rowCount() == 0;
    }

    boolean hasNull() {
        return columns.stream().anyMatch(KeyColumn::hasNull);
    }

    private boolean isListed() {
        return keys.rowCount() <= MAX_LISTED_KEY_COUNT && types.stream().allMatch(KeyRestriction::isListable);
    }

    /** The values of the other types can be large. */
    private static boolean isListable(SqlType type) {
        return type.kind() != TypeKind.ARRAY && type.kind() != TypeKind.JSONB;
    }

    private List<KeyColumn> listValues() {
        RowBatch rows = tables.readRows(scanKeys(keys));
        return IntStream.range(0, types.size())
                .mapToObj(index -> {
                    List<Expression.Constant> values = IntStream.range(0, rows.rowCount())
                            .mapToObj(rowIndex -> new Expression.Constant(
                                    types.get(index), rows.getColumn(index).getValue(rowIndex)))
                            .distinct()
                            .toList();
                    List<Expression.Constant> items = values.stream()
                            .filter(value -> value.value() != null)
                            .toList();
                    return new KeyColumn(
                            items.size() < values.size(),
                            key -> items.isEmpty() ? Expressions.FALSE : testMembership(key, items));
                })
                .toList();
    }

    private Expression testMembership(Expression key, List<Expression.Constant> values) {
        Expression bounds = BucketRanges.boundColumn(key, values, tables.isUtc());
        return Expressions.combineConjuncts(Calls.appendElement(
                Expressions.splitConjuncts(bounds), new Expression.InList(key, List.copyOf(values))));
    }

    private List<KeyColumn> findRanges() {
        Plan scan = scanKeys(keys);
        List<Plan.AggregateCall> calls = new ArrayList<>();
        for (Symbol column : scan.outputs()) {
            for (String name : hasRange(column.type()) ? List.of("count", "min", "max") : List.of("count")) {
                calls.add(Calls.createAggregate(name, List.of(column), null, tables.symbols));
            }
        }
        Iterator<Object> values = tables.readRows(Calls.groupRows(scan, List.of(), calls))
                .getRow(0)
                .iterator();
        List<KeyColumn> ranges = new ArrayList<>();
        for (SqlType type : types) {
            boolean hasNull = !Objects.equals(values.next(), keys.rowCount());
            if (hasRange(type)) {
                Expression minimum = new Expression.Constant(type, values.next());
                Expression maximum = new Expression.Constant(type, values.next());
                ranges.add(new KeyColumn(hasNull, key -> Calls.testRange(key, minimum, maximum)));
            } else {
                ranges.add(new KeyColumn(hasNull, _ -> Expressions.TRUE));
            }
        }
        return ranges;
    }

    static boolean hasRange(SqlType type) {
        return RANGE_KINDS.contains(type.kind());
    }

    /** Returns the rows of {@code plan} for which {@code planKeys} are in this set. */
    Plan restrictPlan(Plan plan, List<Expression> planKeys) {
        if (isEmpty()) {
            return new Plan.Filter(plan, Expressions.FALSE);
        }
        // Below any other operator, a key that can fail would meet rows that the operator removes.
        boolean mayDescend = plan instanceof Plan.Project || planKeys.stream().allMatch(Fallibility::isLeakproof);
        List<KeyPath> inputs = mayDescend ? new KeyPath(plan, planKeys, List.of()).listInputs() : List.of();
        if (inputs.isEmpty()) {
            return joinKeys(plan, planKeys);
        }
        return Plans.mapInputs(
                plan,
                input -> inputs.stream()
                        .filter(path -> path.plan().equals(input))
                        .findFirst()
                        .map(path -> restrictPlan(input, path.keys()))
                        .orElse(input));
    }

    private Plan joinKeys(Plan plan, List<Expression> planKeys) {
        Plan keyRows = scanKeys(keys);
        List<Expression> filters = new ArrayList<>();
        List<Expression> equalities = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            KeyColumn column = columns.get(index);
            Expression key = planKeys.get(index);
            Expression condition = column.condition.apply(key);
            filters.addAll(Expressions.splitConjuncts(
                    column.hasNull ? new Expression.Or(List.of(condition, new Expression.IsNull(key))) : condition));
            equalities.add(new Expression.Comparison(
                    column.hasNull ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL,
                    Calls.readSymbol(keyRows.outputs().get(index)),
                    key));
        }
        Plan filtered = Plans.addFilter(plan, filters);
        return isListed() && (columns.size() == 1 || keys.rowCount() == 1)
                ? filtered
                : Plans.selectOutputs(
                        new Plan.Join(
                                Plan.JoinKind.INNER,
                                filtered,
                                keyRows,
                                Expressions.combineConjuncts(equalities),
                                false),
                        plan.outputs());
    }
}
