package io.wharf.sql.binder;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.List;

/**
 * Keeps the trailing spaces of {@code nullif(varchar, char)}, a {@code bpchar} that shows them in its text form and ignores them
 * everywhere else. The binder trims the value, so that all of its occurrences are equal expressions. In the finished plan, those
 * whose text form is read keep the spaces. If a reader gets the value through a plan node, a value with trailing spaces is error 0A000.
 */
final class TrailingSpaces {
    private static final SqlType UNBOUNDED_CHAR = SqlType.of(TypeKind.CHAR);
    private static final String TRIM_FUNCTION = "wharf_trim_bpchar";
    private static final String KEEP_FUNCTION = "wharf_keep_bpchar";
    private static final String CHECK_FUNCTION = "wharf_check_bpchar";

    private boolean hasTrimmedValues;

    /** Converts {@code value} to {@code bpchar}. */
    Expression trimValue(Expression value, Coercions coercions) {
        hasTrimmedValues = true;
        return createCall(
                TRIM_FUNCTION,
                value.type().kind() == TypeKind.CHAR
                        ? value
                        : coercions.coerce(value, SqlType.TEXT, CastContext.IMPLICIT));
    }

    /** Returns whether {@code value} needs {@link #trimValue} to get the type {@code target}, because it may be mixed with a trimmed value. */
    boolean needsTrimming(Expression value, SqlType target) {
        return hasTrimmedValues
                && target.equals(UNBOUNDED_CHAR)
                && !value.type().equals(target)
                && (Coercions.isUnknown(value) || Comparisons.isDirectlyComparable(value.type(), SqlType.TEXT));
    }

    /** {@code plan} is the whole plan of a statement. */
    Plan restoreSpaces(Plan plan) {
        if (!hasTrimmedValues) {
            return plan;
        }
        Plan restored = Plans.rewriteExpressions(
                plan instanceof Plan.Project ? Plans.mapExpressions(plan, TrailingSpaces::keepSpaces) : plan,
                node -> readsTextForm(node) ? Expressions.mapOperands(node, TrailingSpaces::keepSpaces) : node);
        List<Expression> outputs = restored instanceof Plan.Project
                ? Plans.getExpressions(restored)
                : Field.referenceSymbols(restored.outputs());
        return outputs.stream().anyMatch(TrailingSpaces::mayBeTrimmed)
                        || Plans.containsNode(restored, TrailingSpaces::readsTrimmedValue)
                ? Plans.rewriteExpressions(restored, node -> replaceTrim(node, CHECK_FUNCTION))
                : restored;
    }

    private static Expression keepSpaces(Expression value) {
        return passesOperands(value)
                ? Expressions.mapOperands(value, TrailingSpaces::keepSpaces)
                : replaceTrim(value, KEEP_FUNCTION);
    }

    private static boolean mayBeTrimmed(Expression value) {
        return passesOperands(value)
                ? Expressions.getOperands(value).stream().anyMatch(TrailingSpaces::mayBeTrimmed)
                : TextForms.isUnboundedChar(value.type())
                        && !(value instanceof Expression.Constant)
                        && !isCallOf(value, KEEP_FUNCTION);
    }

    /** Returns whether {@code value} is a {@code bpchar} that only selects or collects its {@code bpchar} operands, and does not compare them. */
    private static boolean passesOperands(Expression value) {
        return TextForms.isUnboundedChar(value.type())
                && (value instanceof Expression.Case
                        || value instanceof Expression.Coalesce
                        || value instanceof Expression.ArrayConstructor);
    }

    private static boolean readsTrimmedValue(Plan node) {
        return switch (node) {
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream()
                        .anyMatch(call -> readsTrimmedSymbol(call.function().name(), call.arguments()));
            case Plan.Window window ->
                window.calls().stream()
                        .anyMatch(call -> readsTrimmedSymbol(call.function().name(), call.arguments()));
            default ->
                Plans.getExpressions(node).stream()
                        .anyMatch(root -> Expressions.anyMatch(
                                root,
                                part -> readsTextForm(part)
                                        && Expressions.getOperands(part).stream()
                                                .anyMatch(TrailingSpaces::mayBeTrimmed)));
        };
    }

    private static boolean readsTrimmedSymbol(String functionName, List<Symbol> arguments) {
        return TextForms.readsTextForm(functionName)
                && arguments.stream().map(Symbol::type).anyMatch(TextForms::isUnboundedChar);
    }

    /** A cast of an array to a string formats the elements. */
    private static boolean readsTextForm(Expression node) {
        return (node instanceof Expression.Call call
                        && TextForms.readsTextForm(call.function().name()))
                || (node instanceof Expression.Cast cast
                        && cast.operand().type().elementType() != null
                        && cast.type().elementType() == null);
    }

    private static Expression replaceTrim(Expression node, String functionName) {
        return isCallOf(node, TRIM_FUNCTION)
                ? createCall(functionName, Expressions.getOperands(node).getFirst())
                : node;
    }

    private static boolean isCallOf(Expression node, String functionName) {
        return node instanceof Expression.Call call && call.function().name().equals(functionName);
    }

    private static Expression createCall(String functionName, Expression argument) {
        return new Expression.Call(
                FunctionCatalog.resolveScalar(functionName, List.of(argument.type())), List.of(argument));
    }
}
