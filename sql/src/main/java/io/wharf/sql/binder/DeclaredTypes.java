package io.wharf.sql.binder;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the types that CREATE TABLE AS gives its columns. As in PostgreSQL, a column keeps a precision or length only
 * if it comes unchanged from a table column or an explicit cast; one that the binder inferred must not constrain later rows.
 * A {@code char(n)} always keeps its length, which determines the padding.
 */
final class DeclaredTypes {
    private final Map<Symbol, List<Expression>> definitions = new HashMap<>();
    private final Map<Integer, Plan> commonTables = new HashMap<>();

    private DeclaredTypes() {}

    static List<SqlType> findColumnTypes(Plan query) {
        DeclaredTypes types = new DeclaredTypes();
        Plans.forEachNode(query, types::recordDefinitions);
        return query.outputs().stream()
                .map(symbol -> types.isDeclared(new Expression.Column(symbol))
                                || Objects.requireNonNullElse(symbol.type().elementType(), symbol.type())
                                                .kind()
                                        == TypeKind.CHAR
                        ? symbol.type()
                        : Coercions.removeModifiers(symbol.type()))
                .toList();
    }

    private void recordDefinitions(Plan plan) {
        switch (plan) {
            case Plan.TableScan scan -> scan.columns().forEach(symbol -> definitions.put(symbol, List.of()));
            case Plan.Project project ->
                project.assignments().stream()
                        .filter(assignment ->
                                !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                        .forEach(assignment -> definitions.put(assignment.symbol(), List.of(assignment.expression())));
            case Plan.SetOperation set -> recordCopies(set, List.of(set.left(), set.right()));
            case Plan.With with ->
                with.tables().stream()
                        .filter(table -> !table.recursive())
                        .forEach(table -> commonTables.put(table.id(), table.query()));
            case Plan.CommonTableScan scan
            when commonTables.containsKey(scan.id()) -> recordCopies(scan, List.of(commonTables.get(scan.id())));
            default -> {}
        }
    }

    private void recordCopies(Plan plan, List<Plan> sources) {
        for (int index = 0; index < plan.outputs().size(); index++) {
            int columnIndex = index;
            definitions.put(
                    plan.outputs().get(index),
                    Field.referenceSymbols(sources.stream()
                            .map(source -> source.outputs().get(columnIndex))
                            .toList()));
        }
    }

    private boolean isDeclared(Expression expression) {
        return switch (expression) {
            case Expression.Column column ->
                definitions.containsKey(column.symbol())
                        && definitions.get(column.symbol()).stream().allMatch(this::isDeclared);
            case Expression.Cast cast -> cast.context() == CastContext.EXPLICIT;
            case Expression.Constant constant ->
                !(constant.value() instanceof BigDecimal value
                        && Coercions.findLiteralType(value).equals(constant.type()));
            default -> false;
        };
    }
}
