package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints calls and casts, either from their templates or as calls back into Java. */
final class CallPrinter {
    /** A longer argument that a template repeats is bound to a variable, so that nested calls grow linearly. */
    private static final int MAX_REPEATED_LENGTH = 400;

    private final PrintTarget target;
    private final boolean isUtc;
    private final Function<Expression, String> printExpression;
    private int variableCount;

    CallPrinter(PrintTarget target, ZoneId timeZone, Function<Expression, String> printExpression) {
        this.target = target;
        this.isUtc = timeZone.normalized().equals(ZoneOffset.UTC);
        this.printExpression = printExpression;
    }

    boolean isUtc() {
        return isUtc;
    }

    /** Prints a {@link Expression.Call} or a {@link Expression.Cast}. */
    String printCall(Expression expression) {
        Expression.Call call = convertToCall(expression);
        String template = findTemplate(call);
        if (template == null) {
            List<Expression> arguments = new ArrayList<>();
            Expression.Call body = extractJavaBody(call, arguments);
            return target.printJavaCall(
                    new JavaCall(body, arguments.stream().map(Expression::type).toList()),
                    arguments.stream().map(printExpression).toList());
        }
        return printTemplate(call, template);
    }

    private String printTemplate(Expression.Call call, String template) {
        List<String> arguments = new ArrayList<>();
        Map<String, String> variables = new LinkedHashMap<>();
        for (Expression argument : call.arguments()) {
            String sql = printExpression.apply(argument);
            boolean needsVariable =
                    SqlTemplates.repeatsArgument(template, arguments.size()) && !isRepeatable(argument, sql);
            arguments.add(needsVariable ? addVariable(variables, sql) : sql);
        }
        // With a variable, the template is the body of a lambda, in which DuckDB allows no subquery.
        for (int index = 0; index < arguments.size() && !variables.isEmpty(); index++) {
            if (!variables.containsKey(arguments.get(index))
                    && JoinLowering.hasSubquery(call.arguments().get(index))) {
                arguments.set(index, addVariable(variables, arguments.get(index)));
            }
        }
        String sql = SqlTemplates.expandTemplate(
                template,
                placeholder -> placeholder.equals("java")
                        ? printFallback(call, arguments)
                        : SqlTemplates.selectArguments(placeholder, arguments));
        boolean hasResultType = call.type().kind() == TypeKind.BOOLEAN
                || (template.equals("{0}") && call.arguments().getFirst().type().hasSameRepresentation(call.type()));
        String typedSql = hasResultType ? "(" + sql + ")" : ConstantPrinter.printCast(sql, call.type());
        return bindVariables(variables, typedSql);
    }

    private String addVariable(Map<String, String> variables, String sql) {
        String name = "v" + variableCount++;
        variables.put(name, sql);
        return name;
    }

    /** Returns {@code body} in a scope in which each key of {@code variables} is its value, evaluated once. */
    static String bindVariables(Map<String, String> variables, String body) {
        return variables.isEmpty()
                ? body
                : "invoke(lambda " + String.join(", ", variables.keySet()) + ": " + body + ", "
                        + String.join(", ", variables.values()) + ")";
    }

    private static boolean isRepeatable(Expression argument, String sql) {
        return argument instanceof Expression.Column
                || argument instanceof Expression.Constant
                || (sql.length() <= MAX_REPEATED_LENGTH && Expressions.isRepeatable(argument));
    }

    private String printFallback(Expression.Call call, List<String> arguments) {
        List<SqlType> types = call.arguments().stream().map(Expression::type).toList();
        List<Expression> parameters = IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Expression.Parameter(types.get(index), index))
                .toList();
        return target.printJavaCall(new JavaCall(new Expression.Call(call.function(), parameters), types), arguments);
    }

    /**
     * Returns {@code call} with the operands that DuckDB evaluates replaced by parameters, and adds those to {@code
     * arguments}. Adjacent Java calls become one, so that their intermediate values do not pass through DuckDB.
     */
    private Expression.Call extractJavaBody(Expression.Call call, List<Expression> arguments) {
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : call.arguments()) {
            if (operand instanceof Expression.Constant) {
                operands.add(operand);
            } else if (isEvaluatedInJava(operand)) {
                operands.add(extractJavaBody(convertToCall(operand), arguments));
            } else {
                operands.add(new Expression.Parameter(operand.type(), arguments.size()));
                arguments.add(operand);
            }
        }
        return new Expression.Call(call.function(), operands);
    }

    private boolean isEvaluatedInJava(Expression operand) {
        if (!(operand instanceof Expression.Call || operand instanceof Expression.Cast)) {
            return false;
        }
        Expression.Call call = convertToCall(operand);
        return call.function().implementation() != null
                && (NumericTypes.isUnconstrained(call.type()) || !hasUsableTemplate(call.function()));
    }

    private @Nullable String findTemplate(Expression.Call call) {
        boolean readsComputedNumeric = call.function().implementation() != null
                && call.arguments().stream()
                        .anyMatch(argument ->
                                NumericTypes.isUnconstrained(argument.type()) && isEvaluatedInJava(argument));
        return hasUsableTemplate(call.function()) && !readsComputedNumeric
                ? call.function().sqlTemplate()
                : null;
    }

    private boolean hasUsableTemplate(ScalarFunction function) {
        return function.sqlTemplate() != null && (isUtc || function.volatility() != Volatility.STABLE);
    }

    /** Parameter values may allow a faster template than the binder could choose. */
    private static Expression.Call convertToCall(Expression expression) {
        if (expression instanceof Expression.Cast cast) {
            return new Expression.Call(
                    CastFunctions.createFunction(cast.operand().type(), cast.type(), cast.context()),
                    List.of(cast.operand()));
        }
        Expression.Call call = (Expression.Call) expression;
        Expression.Call refined = FunctionCatalog.createCall(call.function(), call.arguments());
        return refined.type().equals(call.type()) ? refined : call;
    }
}
