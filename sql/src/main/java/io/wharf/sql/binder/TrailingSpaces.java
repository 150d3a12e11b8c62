package io.wharf.sql.binder;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;

/**
 * A cast from {@code varchar} to {@code bpchar} removes trailing spaces, since comparisons ignore them. In PostgreSQL, the text form
 * still has them. So this keeps them in a value that is only returned.
 */
final class TrailingSpaces {
    private TrailingSpaces() {}

    /** Nothing but the text form of the result may be used. */
    private static Expression keepInValue(Expression value) {
        if (!TextForms.isUnboundedChar(value.type())) {
            return value;
        }
        return switch (value) {
            case Expression.Cast(SqlType type, Expression operand, var _)
            when operand.type().kind() == TypeKind.VARCHAR ->
                new Expression.Call(
                        new ScalarFunction(
                                "untrimmed bpchar",
                                List.of(operand.type()),
                                type,
                                Volatility.IMMUTABLE,
                                true,
                                "{0}",
                                (arguments, _) -> arguments[0]),
                        List.of(operand));
            case Expression.Case choice ->
                new Expression.Case(
                        choice.type(),
                        choice.whens().stream()
                                .map(when -> new Expression.When(when.condition(), keepInValue(when.result())))
                                .toList(),
                        keepInValue(choice.otherwise()));
            default -> value;
        };
    }

    /** The outputs of {@code query} must go to the client. */
    static Plan keepInResult(Plan query) {
        Plan result = query;
        for (Symbol output : query.outputs()) {
            result = TextForms.isUnboundedChar(output.type()) ? keepInColumn(result, output) : result;
        }
        return result;
    }

    private static Plan keepInColumn(Plan plan, Symbol column) {
        if (!plan.outputs().contains(column)) {
            return plan;
        }
        if (!(plan instanceof Plan.Project project)) {
            boolean isRead = Plans.getReferencedSymbols(plan).contains(column)
                    || Plans.getInputs(plan).stream()
                            .anyMatch(input -> Plans.getFreeSymbols(input).contains(column));
            return isRead ? plan : Plans.mapInputs(plan, input -> keepInColumn(input, column));
        }
        List<Plan.Assignment> assignments = new ArrayList<>(project.assignments());
        int index = project.outputs().indexOf(column);
        Expression value = assignments.remove(index).expression();
        Plan input = value instanceof Expression.Column(Symbol source)
                        && assignments.stream()
                                .noneMatch(other -> Expressions.getReferencedSymbols(other.expression())
                                        .contains(source))
                ? keepInColumn(project.input(), source)
                : project.input();
        assignments.add(index, new Plan.Assignment(column, keepInValue(value)));
        return new Plan.Project(input, assignments);
    }
}
