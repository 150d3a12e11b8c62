package io.wharf.sql.binder;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Finds the types that CREATE TABLE AS gives its columns. As in PostgreSQL, a column keeps a precision or length only
 * if each of its values comes unchanged from a table column or an explicit cast; one that the binder inferred must not constrain later rows.
 * A {@code char(n)} always keeps its length, which determines the padding.
 */
final class DeclaredTypes {
    private final Map<Symbol, List<Expression>> definitions = new HashMap<>();
    private final Map<Integer, Plan> commonTables = new HashMap<>();

    private final BindContext context;

    private DeclaredTypes(BindContext context) {
        this.context = context;
    }

    static List<SqlType> findColumnTypes(BindContext context, Plan query) {
        DeclaredTypes types = new DeclaredTypes(context);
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
            case Plan.Values values ->
                IntStream.range(0, values.outputs().size())
                        .forEach(index -> definitions.put(
                                values.outputs().get(index),
                                values.rows().stream()
                                        .map(row -> row.get(index))
                                        .toList()));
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

    private boolean areDeclared(List<Expression> expressions, SqlType type) {
        return expressions.stream().allMatch(expression -> expression.type().equals(type) && isDeclared(expression));
    }

    private boolean isDeclared(Expression expression) {
        return switch (expression) {
            case Expression.Column column ->
                definitions.containsKey(column.symbol())
                        && definitions.get(column.symbol()).stream().allMatch(this::isDeclared);
            case Expression.Cast cast -> cast.context() == CastContext.EXPLICIT;
            case Expression.Constant constant -> context.isCastResult(constant);
            case Expression.Coalesce coalesce -> areDeclared(coalesce.operands(), coalesce.type());
            case Expression.Case choice ->
                isDeclared(choice.otherwise())
                        && (context.isWrittenAs(choice, "NULLIF")
                                || choice.whens().stream().allMatch(when -> isDeclared(when.result())));
            case Expression.ScalarSubquery subquery ->
                areDeclared(Field.referenceSymbols(subquery.query().outputs()), subquery.type());
            case Expression.ArraySubquery subquery ->
                areDeclared(
                        Field.referenceSymbols(subquery.query().outputs()),
                        Objects.requireNonNull(subquery.type().elementType()));
            case Expression.ArrayConstructor array -> array.elements().stream().allMatch(this::isDeclared);
            case Expression.Call call ->
                switch (call.function().name()) {
                    case "greatest", "least" -> areDeclared(call.arguments(), call.type());
                    case "array_subscript", "array_slice" ->
                        isDeclared(call.arguments().getFirst());
                    default -> false;
                };
            default -> false;
        };
    }
}
