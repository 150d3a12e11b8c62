package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.CastFunctions;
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
import java.util.Set;

/**
 * Finds the expressions of one plan that can raise an error. Every function and cast can, unless it is listed here, and {@code TotalFunctionTest} runs the listed ones on edge values. A
 * symbol is <em>exposed</em> by an expression if the occurrence or the message of an error can depend on its value.
 */
public final class Fallibility {
    private static final Set<String> TOTAL_FUNCTIONS = Set.of(("lower upper length char_length character_length "
                    + "octet_length position strpos starts_with ^@ left right btrim ltrim rtrim greatest least "
                    + "isfinite now")
            .split(" "));

    /** These fail only for their first argument, a unit or a time zone, or at the limits of the timestamp range. */
    private static final Set<String> TIME_FUNCTIONS = Set.of("date_trunc", "date_part", "extract", "timezone");

    private static final Set<String> JSONB_OPERATORS = Set.of("->", "->>", "#>", "#>>", "@>", "<@", "?", "?|", "?&");
    private static final Set<String> LIKE_OPERATORS = Set.of("~~", "!~~", "~~*", "!~~*");
    private static final Set<TypeKind> TIMESTAMP_KINDS =
            Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    /** The symbols whose definition can fail. Pushdown replaces a reference to a symbol by its definition. */
    private final Set<Symbol> fallibleSymbols = new HashSet<>();

    private final Map<Integer, List<Symbol>> commonTableOutputs = new HashMap<>();

    public Fallibility(Plan root) {
        visitNode(root);
    }

    public boolean hasFallibleDefinition(Symbol symbol) {
        return fallibleSymbols.contains(symbol);
    }

    /** As {@link #findDirectlyExposedSymbols}, and also the referenced symbols whose definition can fail. */
    public Set<Symbol> findExposedSymbols(Expression expression) {
        Set<Symbol> symbols = findDirectlyExposedSymbols(expression);
        if (!fallibleSymbols.isEmpty()) {
            Expressions.getReferencedSymbols(expression).stream()
                    .filter(fallibleSymbols::contains)
                    .forEach(symbols::add);
        }
        return symbols;
    }

    public static Set<Symbol> findDirectlyExposedSymbols(Expression expression) {
        Set<Symbol> symbols = new HashSet<>();
        var _ = collectExposedSymbols(expression, symbols);
        return symbols;
    }

    /** Returns whether {@code expression} can raise an error outside its subqueries. */
    public static boolean canFail(Expression expression) {
        return Expressions.anyMatch(expression, Fallibility::isFallibleNode);
    }

    /** Returns whether an expression, a set-returning function or a computed row count in {@code query} can raise an error. */
    public static boolean canQueryFail(Plan query) {
        return Plans.containsNode(
                query,
                node -> ((node instanceof Plan.TableFunction || node instanceof Plan.Limit)
                                && !Plans.getReferencedSymbols(node).isEmpty())
                        || Plans.getExpressions(node).stream().anyMatch(Fallibility::canFail));
    }

    /**
     * Returns whether {@code expression} fails for no row, not even at the limits of a type, provided that the parts that
     * this adds to {@code constants} do not fail. Those are repeatable and read no column.
     */
    public static boolean isTotalGivenConstants(Expression expression, Set<Expression> constants) {
        List<Expression> operands = Expressions.getOperands(expression);
        if (Expressions.isRepeatable(expression)
                && Expressions.getReferencedSymbols(expression).isEmpty()) {
            if (!operands.isEmpty()) {
                constants.add(expression);
            }
            return true;
        }
        boolean canFail = switch (expression) {
            case Expression.Call call
            when TIME_FUNCTIONS.contains(call.function().name()) -> true;
            case Expression.Cast cast
            when TIMESTAMP_KINDS.contains(cast.type().kind()) -> !LosslessCasts.isLossless(cast);
            default -> isFallibleNode(expression) || Expressions.getSubquery(expression) != null;
        };
        return !canFail && operands.stream().allMatch(operand -> isTotalGivenConstants(operand, constants));
    }

    /** Returns a repeatable condition that exposes no symbol, and is TRUE wherever {@code condition} is. */
    public Expression relaxCondition(Expression condition) {
        if (Expressions.isRepeatable(condition) && findExposedSymbols(condition).isEmpty()) {
            return condition;
        }
        return switch (condition) {
            case Expression.And(var operands) ->
                Expressions.combineConjuncts(
                        operands.stream().map(this::relaxCondition).toList());
            case Expression.Or(var operands) -> {
                List<Expression> relaxed =
                        operands.stream().map(this::relaxCondition).toList();
                yield relaxed.contains(Expressions.TRUE) || relaxed.stream().anyMatch(Fallibility::canFail)
                        ? Expressions.TRUE
                        : new Expression.Or(relaxed);
            }
            default -> Expressions.TRUE;
        };
    }

    /** Visits each definition before its uses. */
    private void visitNode(Plan plan) {
        if (plan instanceof Plan.With with) {
            with.tables()
                    .forEach(table ->
                            commonTableOutputs.put(table.id(), table.query().outputs()));
        }
        Plans.getInputs(plan).forEach(this::visitNode);
        for (Expression expression : Plans.getExpressions(plan)) {
            Expressions.forEachNode(expression, node -> {
                Plan subquery = Expressions.getSubquery(node);
                if (subquery != null) {
                    visitNode(subquery);
                }
            });
        }
        switch (plan) {
            case Plan.Project project -> {
                for (Plan.Assignment assignment : project.assignments()) {
                    if (!findExposedSymbols(assignment.expression()).isEmpty()) {
                        fallibleSymbols.add(assignment.symbol());
                    }
                }
            }
            case Plan.SetOperation set -> {
                propagateFallibility(set.left().outputs(), set.outputs());
                propagateFallibility(set.right().outputs(), set.outputs());
            }
            case Plan.CommonTableScan scan ->
                propagateFallibility(commonTableOutputs.getOrDefault(scan.id(), List.of()), scan.outputs());
            default -> {}
        }
    }

    private void propagateFallibility(List<Symbol> sources, List<Symbol> outputs) {
        for (int index = 0; index < sources.size(); index++) {
            if (fallibleSymbols.contains(sources.get(index))) {
                fallibleSymbols.add(outputs.get(index));
            }
        }
    }

    /** Returns the result of {@link #canFail}. */
    private static boolean collectExposedSymbols(Expression expression, Set<Symbol> symbols) {
        if (isFallibleNode(expression)) {
            symbols.addAll(Expressions.getReferencedSymbols(expression));
            return true;
        }
        List<Expression> operands = Expressions.getOperands(expression);
        int lastFallibleIndex = -1;
        for (int index = 0; index < operands.size(); index++) {
            if (collectExposedSymbols(operands.get(index), symbols)) {
                lastFallibleIndex = index;
            }
        }
        if (expression instanceof Expression.Case
                || expression instanceof Expression.Coalesce
                || expression instanceof Expression.And
                || expression instanceof Expression.Or) {
            // The earlier operands decide whether the fallible one is evaluated.
            for (int index = 0; index < lastFallibleIndex; index++) {
                symbols.addAll(Expressions.getReferencedSymbols(operands.get(index)));
            }
        }
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null) {
            Set<Symbol> outerSymbols = Plans.getFreeSymbols(subquery);
            if (!outerSymbols.isEmpty()) {
                // The outer values select the rows on which a value is computed. EXISTS and IN are joins.
                if (expression instanceof Expression.Condition || !canQueryFail(subquery)) {
                    outerSymbols.retainAll(findSymbolsExposedInside(subquery));
                }
                symbols.addAll(outerSymbols);
            }
        }
        return lastFallibleIndex >= 0;
    }

    /** A symbol that is read outside a condition counts as exposed, because its value continues under another symbol. */
    private static Set<Symbol> findSymbolsExposedInside(Plan subquery) {
        Set<Symbol> symbols = new HashSet<>();
        List<Plan> pending = new ArrayList<>(List.of(subquery));
        while (!pending.isEmpty()) {
            Plan node = pending.removeLast();
            pending.addAll(Plans.getInputs(node));
            symbols.addAll(
                    switch (node) {
                        case Plan.Filter filter -> findDirectlyExposedSymbols(filter.condition());
                        case Plan.Join join -> findDirectlyExposedSymbols(join.condition());
                        default -> Plans.getReferencedSymbols(node);
                    });
        }
        return symbols;
    }

    /** Returns whether {@code node} itself can raise an error, apart from its operands and the nodes of its subquery. */
    public static boolean isFallibleNode(Expression node) {
        return switch (node) {
            case Expression.Call call -> !isTotalCall(call.function().name(), call.arguments());
            case Expression.Cast cast -> !isTotalCast(cast);
            case Expression.ScalarSubquery subquery -> !Plans.hasAtMostOneRow(subquery.query());
            default -> false;
        };
    }

    private static boolean isTotalCall(String name, List<Expression> arguments) {
        if (LIKE_OPERATORS.contains(name)) {
            return isValidLikePattern(arguments.getLast());
        } else if (JSONB_OPERATORS.contains(name)) {
            return arguments.getFirst().type().kind() == TypeKind.JSONB;
        } else if (TIME_FUNCTIONS.contains(name)) {
            return arguments.size() == 2
                    && arguments.getFirst() instanceof Expression.Constant
                    && TIMESTAMP_KINDS.contains(arguments.getLast().type().kind());
        }
        return switch (name) {
            case "||" -> arguments.stream().allMatch(argument -> argument.type().kind() == TypeKind.TEXT);
            case "substring", "substr" -> arguments.stream().skip(1).allMatch(Fallibility::isPositiveInteger);
            case "/", "%", "mod" -> isPositiveInteger(arguments.getLast());
            case "random" -> arguments.isEmpty();
            case JsonbEquality.KEY_FUNCTION -> true;
            default -> TOTAL_FUNCTIONS.contains(name) || name.startsWith(WideKeys.FUNCTION_PREFIX);
        };
    }

    private static boolean isPositiveInteger(Expression expression) {
        return LosslessCasts.stripCasts(expression) instanceof Expression.Constant(var _, Long value) && value > 0;
    }

    /** Returns whether {@code pattern} is known not to end in the escape character. */
    private static boolean isValidLikePattern(Expression pattern) {
        return switch (pattern) {
            case Expression.Constant(var _, String text) -> !text.isEmpty() && !text.endsWith("\\");
            case Expression.Call(var function, var arguments) ->
                function.name().equals("||") && isValidLikePattern(arguments.getLast());
            default -> false;
        };
    }

    private static boolean isTotalCast(Expression.Cast cast) {
        SqlType source = cast.operand().type();
        boolean isUnmodified = cast.type().precision() == SqlType.UNSPECIFIED;
        return LosslessCasts.isLossless(cast)
                || switch (cast.type().kind()) {
                    case TEXT, VARCHAR, CHAR -> isUnmodified;
                    case DOUBLE -> CastFunctions.isExactNumber(source) || source.kind() == TypeKind.REAL;
                    case DATE, TIMESTAMP, TIMESTAMPTZ -> isUnmodified && TIMESTAMP_KINDS.contains(source.kind());
                    default -> false;
                };
    }
}
