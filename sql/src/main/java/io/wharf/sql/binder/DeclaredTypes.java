package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.sql.plan.ConstantChecker;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the type modifiers that PostgreSQL gives the outputs of a query. An output keeps a precision or length only if each of its
 * values comes unchanged from a table column or an explicit cast. One that the binder inferred is neither reported nor enforced on later rows.
 */
final class DeclaredTypes {
    private static final int MAX_TIME_PRECISION = 6;

    /** For each symbol, the expressions that its values come from. */
    private final Map<Symbol, List<Expression>> definitions = new HashMap<>();

    private final Map<Symbol, SqlType> symbolTypes = new HashMap<>();
    private final Map<Integer, Plan> commonTables = new HashMap<>();
    private final BindContext context;
    private final Plan query;
    private final Set<Symbol> combinedSymbols = new HashSet<>();

    /** Present if this instance folds constants. It types the outputs of set operations, which PostgreSQL does before planning. */
    private final @Nullable DeclaredTypes unfoldedTypes;

    private boolean hasDefinitions;

    private DeclaredTypes(BindContext context, Plan query, @Nullable DeclaredTypes unfoldedTypes) {
        this.context = context;
        this.query = query;
        this.unfoldedTypes = unfoldedTypes;
    }

    /** PostgreSQL types a result, and the table of CREATE TABLE AS, after its planner has removed the branches that constants exclude. */
    static DeclaredTypes createForResult(BindContext context, Plan query) {
        return new DeclaredTypes(context, query, createForView(context, query));
    }

    static DeclaredTypes createForView(BindContext context, Plan query) {
        return new DeclaredTypes(context, query, null);
    }

    /** Returns the column types of a new relation. A {@code char(n)} always keeps its length, which determines the padding. */
    List<SqlType> findColumnTypes() {
        return query.outputs().stream()
                .map(symbol ->
                        TextForms.isUnboundedChar(symbol.type().removeModifiers()) ? symbol.type() : findType(symbol))
                .toList();
    }

    /** Returns the modifiers of {@code output} as {@link SqlType#encodeModifiers} encodes them. */
    int findModifiers(Symbol output) {
        return findType(output).encodeModifiers();
    }

    private void recordDefinitions(Plan plan) {
        switch (plan) {
            case Plan.Project project ->
                project.assignments().stream()
                        .filter(assignment ->
                                !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                        .forEach(assignment -> definitions.put(assignment.symbol(), List.of(assignment.expression())));
            case Plan.Values values ->
                IntStream.range(0, values.outputs().size())
                        .forEach(index -> definitions.put(
                                values.outputs().get(index), Lists.transform(values.rows(), row -> row.get(index))));
            case Plan.SetOperation set -> {
                combinedSymbols.addAll(set.outputs());
                recordCopies(set, List.of(set.left(), set.right()));
            }
            case Plan.With with -> with.tables().forEach(this::recordCommonTable);
            case Plan.CommonTableScan scan
            when commonTables.containsKey(scan.id()) -> recordCopies(scan, List.of(commonTables.get(scan.id())));
            default -> {}
        }
    }

    /** The recursive reference of {@code table} has the types of its non-recursive term. */
    private void recordCommonTable(Plan.CommonTable table) {
        commonTables.put(table.id(), table.query());
        if (table.recursive() && table.query() instanceof Plan.SetOperation union) {
            Plans.forEachNode(union.right(), node -> {
                if (node instanceof Plan.CommonTableScan scan && scan.id() == table.id()) {
                    recordCopies(scan, List.of(union.left()));
                }
            });
        }
    }

    private void recordCopies(Plan plan, List<Plan> sources) {
        List<Symbol> outputs = plan.outputs();
        List<List<Expression>> rows = sources.stream()
                .map(source -> Field.referenceSymbols(source.outputs()))
                .toList();
        IntStream.range(0, outputs.size())
                .forEach(index ->
                        definitions.putIfAbsent(outputs.get(index), Lists.transform(rows, row -> row.get(index))));
    }

    private SqlType findType(Symbol symbol) {
        if (context.getColumnSymbols().contains(symbol)) {
            return symbol.type();
        }
        if (!hasDefinitions) {
            hasDefinitions = true;
            Plans.forEachNode(query, this::recordDefinitions);
        }
        if (unfoldedTypes != null && combinedSymbols.contains(symbol)) {
            return unfoldedTypes.findType(symbol);
        }
        SqlType type = symbolTypes.get(symbol);
        if (type == null) {
            type = findCommonType(definitions.getOrDefault(symbol, List.of()), symbol.type());
            symbolTypes.put(symbol, type);
        }
        return type;
    }

    /** Returns the declared type that all {@code alternatives} have, or else {@code type} without modifiers. */
    private SqlType findCommonType(List<Expression> alternatives, SqlType type) {
        List<SqlType> types =
                alternatives.stream().map(this::findType).distinct().limit(2).toList();
        return types.size() == 1 ? types.getFirst() : type.removeModifiers();
    }

    /** Returns the type of {@code expression}, of which only the modifiers may differ. */
    private SqlType findType(Expression expression) {
        SqlType type = findSourceType(expression);
        return type.getEnumId() == expression.type().getEnumId()
                ? type
                : expression.type().removeModifiers();
    }

    private SqlType findSourceType(Expression expression) {
        SqlType baseType = expression.type().removeModifiers();
        return switch (expression) {
            case Expression.Column column -> findType(column.symbol());
            case Expression.Cast cast when cast.context() == CastContext.EXPLICIT -> cast.type();
            case Expression.Cast cast when cast.operand().type().isSameType(baseType) -> findType(cast.operand());
            case Expression.Constant constant -> context.getConstantTypes().getOrDefault(constant, baseType);
            case Expression.Coalesce coalesce -> findCommonType(listOperands(coalesce), baseType);
            case Expression.Case choice -> findCommonType(listResults(choice), baseType);
            case Expression.Let let ->
                findType(Expressions.rewrite(
                        let.body(),
                        node -> node instanceof Expression.LetValue
                                        && node.type().equals(let.value().type())
                                ? let.value()
                                : node));
            case Expression.ScalarSubquery subquery ->
                findType(subquery.query().outputs().getFirst());
            case Expression.ArraySubquery subquery ->
                SqlType.createArray(findType(subquery.query().outputs().getFirst()));
            case Expression.ArrayConstructor array when array.elements().isEmpty() -> array.type();
            case Expression.ArrayConstructor array ->
                SqlType.createArray(findCommonType(
                        array.elements(), array.elements().getFirst().type()));
            case Expression.Call call ->
                switch (call.function().name()) {
                    case "greatest", "least" -> findCommonType(call.arguments(), baseType);
                    case "array_slice" -> findType(call.arguments().getFirst());
                    case "array_subscript" ->
                        Objects.requireNonNullElse(
                                findType(call.arguments().getFirst()).elementType(), baseType);
                    case "current_timestamp", "localtimestamp", "localtime" ->
                        !call.arguments().isEmpty()
                                        && call.arguments().getFirst()
                                                instanceof Expression.Constant(var _, Long precision)
                                ? SqlType.of(baseType.kind(), Math.clamp(precision, 0, MAX_TIME_PRECISION))
                                : baseType;
                    default -> baseType;
                };
            default -> baseType;
        };
    }

    private List<Expression> listOperands(Expression.Coalesce coalesce) {
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : coalesce.operands()) {
            Expression.Constant constant = foldConstant(operand);
            if (constant == null) {
                operands.add(operand);
            } else if (constant.value() != null) {
                operands.add(operand);
                break;
            }
        }
        return operands;
    }

    private List<Expression> listResults(Expression.Case choice) {
        List<Expression> results = new ArrayList<>();
        for (Expression.When when : choice.whens()) {
            if (context.isWrittenAs(when.result(), ConditionalBinder.IMPLIED_NULL)) {
                continue;
            }
            Expression.Constant condition = foldConstant(when.condition());
            if (condition == null) {
                results.add(when.result());
            } else if (condition.equals(Expressions.TRUE)) {
                results.add(when.result());
                return results;
            }
        }
        results.add(choice.otherwise());
        return results;
    }

    private Expression.@Nullable Constant foldConstant(Expression expression) {
        return unfoldedTypes != null ? ConstantChecker.findConstant(expression) : null;
    }
}
