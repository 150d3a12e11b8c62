package io.wharf.optimizer.rewrite;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes sums, differences and products of decimals in 64 bits where the bounds of their operands allow it. By their
 * declared precisions most products need 128 bits, which DuckDB computes several times slower. DuckDB still checks for
 * overflow, so a wrong bound would give an error and not a wrong answer.
 */
public final class DecimalNarrowing {
    private static final int NARROW_PRECISION = SqlType.MAX_SHORT_NUMERIC_PRECISION;
    private static final Set<String> OPERATORS = Set.of("+", "-", "*");

    private final ToDoubleFunction<Symbol> scanBounds;
    private final Map<Symbol, Expression> definitions = new HashMap<>();
    private final Map<Symbol, Double> boundsBySymbol = new HashMap<>();

    private DecimalNarrowing(ToDoubleFunction<Symbol> scanBounds) {
        this.scanBounds = scanBounds;
    }

    /**
     * Returns {@code plan} with each such operation replaced by a cast of a narrow one.
     *
     * @param scanBounds the greatest absolute value of a column of a table scan; infinity for any other symbol
     */
    public static Plan narrowPlan(Plan plan, ToDoubleFunction<Symbol> scanBounds) {
        DecimalNarrowing narrowing = new DecimalNarrowing(scanBounds);
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.Project project) {
                project.assignments().stream()
                        .filter(assignment ->
                                !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                        .forEach(assignment -> narrowing.definitions.put(assignment.symbol(), assignment.expression()));
            }
        });
        return Plans.rewriteExpressions(plan, narrowing::narrowOperation);
    }

    /** Returns the operand of a cast that only widens a 64-bit decimal, or null. */
    static @Nullable Expression findNarrowOperand(Expression expression) {
        return expression instanceof Expression.Cast(SqlType type, Expression operand, var _)
                        && isWide(type)
                        && isStaticNumeric(operand.type())
                        && !isWide(operand.type())
                        && operand.type().scale() == type.scale()
                ? operand
                : null;
    }

    /** Returns whether {@code expression} is a binary +, - or * of numerics. */
    static boolean isArithmetic(Expression expression) {
        return expression instanceof Expression.Call(ScalarFunction function, List<Expression> arguments)
                && OPERATORS.contains(function.name())
                && arguments.size() == 2
                && arguments.stream().allMatch(argument -> argument.type().kind() == TypeKind.NUMERIC);
    }

    private Expression narrowOperation(Expression expression) {
        if (!isArithmetic(expression) || !isWide(expression.type()) || !fitsNarrowType(expression)) {
            return expression;
        }
        Expression.Call call = (Expression.Call) expression;
        if (!call.arguments().stream().allMatch(this::fitsNarrowType)) {
            return expression;
        }
        List<Expression> operands =
                call.arguments().stream().map(DecimalNarrowing::narrowOperand).toList();
        ScalarFunction function = new ScalarFunction(
                call.function().name(),
                operands.stream().map(Expression::type).toList(),
                SqlType.createNumeric(NARROW_PRECISION, call.type().scale()),
                Volatility.IMMUTABLE,
                true,
                "{0} " + call.function().name() + " {1}",
                call.function().implementation());
        return new Expression.Cast(call.type(), new Expression.Call(function, operands), CastContext.IMPLICIT);
    }

    private static Expression narrowOperand(Expression operand) {
        if (!isWide(operand.type())) {
            return operand;
        }
        SqlType type = SqlType.createNumeric(NARROW_PRECISION, operand.type().scale());
        return Objects.requireNonNullElseGet(
                findNarrowOperand(operand), () -> new Expression.Cast(type, operand, CastContext.IMPLICIT));
    }

    private boolean fitsNarrowType(Expression expression) {
        SqlType type = expression.type();
        // The margin covers the rounding of the bound.
        return isStaticNumeric(type)
                && (!isWide(type)
                        || (type.scale() < NARROW_PRECISION
                                && computeBound(expression) < 0.99 * Math.pow(10, NARROW_PRECISION - type.scale())));
    }

    /** Returns an upper bound of the absolute value of {@code expression}, which may be infinite. */
    private double computeBound(Expression expression) {
        if (!CastFunctions.isExactNumber(expression.type())) {
            return Double.POSITIVE_INFINITY;
        }
        double typeBound = Math.pow(10, NumericTypes.countIntegerDigits(NumericTypes.findExactType(expression.type())));
        double bound = switch (expression) {
            case Expression.Constant(var _, Number value) -> Math.abs(value.doubleValue());
            case Expression.Column(Symbol symbol) -> findSymbolBound(symbol);
            // Rounding adds less than 1.
            case Expression.Cast cast -> computeBound(cast.operand()) + 1;
            case Expression.Call call
            when isArithmetic(call) -> {
                double left = computeBound(call.arguments().getFirst());
                double right = computeBound(call.arguments().getLast());
                yield call.function().name().equals("*") ? left * right : left + right;
            }
            default -> typeBound;
        };
        return bound < typeBound ? bound : typeBound;
    }

    private double findSymbolBound(Symbol symbol) {
        Double bound = boundsBySymbol.get(symbol);
        if (bound == null) {
            // Ends the recursion if a projection redefines its input symbol.
            boundsBySymbol.put(symbol, Double.POSITIVE_INFINITY);
            Expression definition = definitions.get(symbol);
            bound = definition == null ? scanBounds.applyAsDouble(symbol) : computeBound(definition);
            boundsBySymbol.put(symbol, bound);
        }
        return bound;
    }

    private static boolean isStaticNumeric(SqlType type) {
        return type.kind() == TypeKind.NUMERIC && !NumericTypes.isUnconstrained(type);
    }

    private static boolean isWide(SqlType type) {
        return isStaticNumeric(type) && type.precision() > NARROW_PRECISION;
    }
}
