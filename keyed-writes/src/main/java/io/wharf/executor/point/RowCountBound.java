package io.wharf.executor.point;

import com.google.common.math.LongMath;
import io.wharf.sql.binder.ListedValues;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The most rows of a plan whose rows the statement lists, in its text or in array or JSON parameters. */
@FunctionalInterface
interface RowCountBound {
    /** A longer list is the source of a bulk write. */
    int MAX_ROW_COUNT = 10_000;

    Set<String> JSON_ARRAY_FUNCTIONS = Set.of(
            "json_array_elements", "json_array_elements_text", "jsonb_array_elements", "jsonb_array_elements_text");

    long computeBound(List<@Nullable Object> parameters);

    /** Returns null if {@code plan} reads a relation, has a subquery or generates rows. */
    static @Nullable RowCountBound findBound(Plan plan) {
        if (Plans.getExpressions(plan).stream()
                .anyMatch(expression ->
                        Expressions.anyMatch(expression, node -> Expressions.getSubquery(node) != null))) {
            return null;
        }
        return switch (plan) {
            case Plan.Values values -> _ -> values.rows().size();
            case Plan.InputRelation input
            when input.hasListedRows() ->
                parameters -> Objects.requireNonNull(ListedValues.findAmong(parameters))
                        .getRowCount();
            case Plan.TableFunction function
            when function.name().equals("unnest") ->
                combineBounds(function.arguments(), RowCountBound::findLengthBound, Math::max);
            case Plan.TableFunction function
            when JSON_ARRAY_FUNCTIONS.contains(function.name()) ->
                findLengthBound(function.arguments().getFirst());
            case Plan.TableScan _, Plan.InputRelation _, Plan.TableFunction _, Plan.With _, Plan.CommonTableScan _ ->
                null;
            case Plan.Aggregate aggregate when aggregate.groupingSets().size() > 1 -> null;
            case Plan.Join join ->
                combineBounds(
                        Plans.getInputs(plan),
                        RowCountBound::findBound,
                        (left, right) -> LongMath.saturatedAdd(
                                LongMath.saturatedMultiply(left, right), join.kind() == Plan.JoinKind.FULL ? 1 : 0));
            default -> combineBounds(Plans.getInputs(plan), RowCountBound::findBound, LongMath::saturatedAdd);
        };
    }

    private static @Nullable RowCountBound findLengthBound(Expression array) {
        return switch (array) {
            case Expression.Constant constant -> _ -> countElements(constant.value());
            case Expression.Parameter parameter -> parameters -> countElements(parameters.get(parameter.index()));
            case Expression.ArrayConstructor constructor -> _ -> countElements(constructor.elements());
            case Expression.Cast cast -> findLengthBound(cast.operand());
            default -> null;
        };
    }

    /** The result is at least 1, because an aggregate or an outer join makes a row of none. */
    private static long countElements(@Nullable Object array) {
        return switch (array) {
            case List<?> elements -> Math.max(1, elements.size());
            case String text -> countSeparators(text) + 1;
            case null, default -> 1;
        };
    }

    /** Returns the number of commas between the outermost elements of the text of an array or of JSON. */
    private static int countSeparators(String text) {
        boolean isJson = text.stripLeading().startsWith("[");
        boolean quoted = false;
        int depth = 0;
        int count = 0;
        for (int index = 0; index < text.length(); index++) {
            switch (text.charAt(index)) {
                case '\\' -> index++;
                case '"' -> quoted = !quoted;
                case '[', '{' -> depth += quoted ? 0 : 1;
                case ']', '}' -> depth -= quoted ? 0 : 1;
                case ',' -> count += quoted || (isJson && depth > 1) ? 0 : 1;
                default -> {}
            }
        }
        return count;
    }

    private static <T> @Nullable RowCountBound combineBounds(
            List<T> operands, Function<T, @Nullable RowCountBound> finder, LongBinaryOperator operator) {
        RowCountBound first = finder.apply(operands.getFirst());
        if (first == null || operands.size() == 1) {
            return first;
        }
        RowCountBound rest = combineBounds(operands.subList(1, operands.size()), finder, operator);
        return rest == null
                ? null
                : parameters -> operator.applyAsLong(first.computeBound(parameters), rest.computeBound(parameters));
    }
}
