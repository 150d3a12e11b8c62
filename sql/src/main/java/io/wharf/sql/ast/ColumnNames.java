package io.wharf.sql.ast;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the result column of an expression without an alias, as PostgreSQL does. */
public final class ColumnNames {
    public static final String UNNAMED = "?column?";

    /** Converts a value of an OID alias type for a query result. */
    public static final String ALIAS_RESULT_FUNCTION = "alias result";

    private static final Set<String> NAME_PRESERVING_CALLS =
            Set.of("array_subscript", "array_slice", ALIAS_RESULT_FUNCTION);

    private ColumnNames() {}

    /** {@code subqueryNames} has the name of the first column of each subquery in {@code expression}. */
    public static String deriveName(ExpressionSyntax expression, Map<QuerySyntax, String> subqueryNames) {
        String name = findOwnName(expression, subqueryNames);
        if (name != null) {
            return name;
        }
        return switch (expression) {
            case ExpressionSyntax.TypeCast cast
            when cast.type().findScalarName() != null ->
                Objects.requireNonNull(cast.type().findScalarName()).parts().getLast();
            case ExpressionSyntax.TypeCast cast ->
                Objects.requireNonNullElse(cast.type().elementType(), cast.type())
                        .kind()
                        .getCatalogName();
            case ExpressionSyntax.ObjectIdentifierCast cast -> cast.typeName();
            case ExpressionSyntax.Collate collate -> deriveName(collate.operand(), subqueryNames);
            case ExpressionSyntax.NationalLiteral _ -> "bpchar";
            case ExpressionSyntax.Conditional _ -> "case";
            default -> UNNAMED;
        };
    }

    /** Returns the name that takes priority over that of an enclosing cast or CASE. */
    private static @Nullable String findOwnName(ExpressionSyntax expression, Map<QuerySyntax, String> subqueryNames) {
        return switch (expression) {
            case ExpressionSyntax.ColumnReference column -> column.name().getLastPart();
            case ExpressionSyntax.FieldSelection selection -> selection.fieldName();
            case ExpressionSyntax.FunctionCall call ->
                NAME_PRESERVING_CALLS.contains(call.name().getLastPart())
                                && !call.arguments().isEmpty()
                        ? deriveName(call.arguments().getFirst(), subqueryNames)
                        : call.name().getLastPart();
            case ExpressionSyntax.TypeCast cast -> findOwnName(cast.operand(), subqueryNames);
            case ExpressionSyntax.ObjectIdentifierCast cast -> findOwnName(cast.operand(), subqueryNames);
            case ExpressionSyntax.Collate collate -> findOwnName(collate.operand(), subqueryNames);
            case ExpressionSyntax.Conditional conditional ->
                conditional.otherwise() == null ? null : findOwnName(conditional.otherwise(), subqueryNames);
            case ExpressionSyntax.ArrayLiteral _ -> "array";
            case ExpressionSyntax.Subquery subquery ->
                subquery.kind() == ExpressionSyntax.SubqueryKind.SCALAR
                        ? subqueryNames.get(subquery.query())
                        : subquery.kind().name().toLowerCase(Locale.ROOT);
            default -> null;
        };
    }

    public static String deriveName(QuerySyntax.SelectItem item, Map<QuerySyntax, String> subqueryNames) {
        return item.alias() != null ? item.alias() : deriveName(item.expression(), subqueryNames);
    }

    /** Returns {@code names} with the first ones replaced by {@code aliases}. {@code owner} is for the error. */
    public static List<String> applyAliases(List<String> names, List<Identifier> aliases, String owner) {
        if (aliases.size() > names.size()) {
            throw new WharfException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    owner + " has " + names.size() + " columns available but " + aliases.size() + " columns specified");
        }
        return Stream.concat(
                        aliases.stream().map(Identifier::name), names.stream().skip(aliases.size()))
                .toList();
    }
}
