package io.wharf.sql.ast;

import io.wharf.data.SqlType;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written. The parser lowers keyword forms such as BETWEEN and EXTRACT as PostgreSQL does. */
public sealed interface ExpressionSyntax {
    String IS_DISTINCT_FROM = "IS DISTINCT FROM";
    String IS_NOT_DISTINCT_FROM = "IS NOT DISTINCT FROM";

    int offset();

    /** A quoted literal, or NULL if {@code value} is null. */
    record UntypedLiteral(@Nullable String value, int offset) implements ExpressionSyntax {}

    /** {@code N'value'}. */
    record NationalLiteral(String value, int offset) implements ExpressionSyntax {}

    record IntegerLiteral(long value, int offset) implements ExpressionSyntax {}

    /** A number with a fraction or an exponent, or one that does not fit a bigint. */
    record DecimalLiteral(BigDecimal value, int offset) implements ExpressionSyntax {}

    record BooleanLiteral(boolean value, int offset) implements ExpressionSyntax {}

    /** {@code number} is 1 for {@code $1}. */
    record ParameterReference(int number, int offset) implements ExpressionSyntax {}

    record ColumnReference(QualifiedName name) implements ExpressionSyntax {
        @Override
        public int offset() {
            return name.offset();
        }
    }

    record Star(List<String> qualifier, int offset) implements ExpressionSyntax {}

    record Default(int offset) implements ExpressionSyntax {}

    /** A prefix operator if {@code left} is null. */
    record Operator(String symbol, @Nullable ExpressionSyntax left, ExpressionSyntax right, int offset)
            implements ExpressionSyntax {}

    /** AND if {@code conjunction}, otherwise OR. */
    record Logical(boolean conjunction, List<ExpressionSyntax> operands, int offset) implements ExpressionSyntax {}

    /** {@code isInfix} marks {@code x NOT IN (...)}, in which the operand is not an expression of the text. */
    record Negation(ExpressionSyntax operand, boolean isInfix, int offset) implements ExpressionSyntax {}

    record NullTest(ExpressionSyntax operand, boolean negated, int offset) implements ExpressionSyntax {}

    /** IS TRUE, IS FALSE, or IS UNKNOWN if {@code value} is null. */
    record BooleanTest(ExpressionSyntax operand, @Nullable Boolean value, boolean negated, int offset)
            implements ExpressionSyntax {}

    record In(ExpressionSyntax operand, List<ExpressionSyntax> items, int offset) implements ExpressionSyntax {}

    /** {@code left symbol ANY (right)}, or ALL if {@code all}. {@code right} is a {@link Subquery} or an array. */
    record Quantified(String symbol, boolean all, ExpressionSyntax left, ExpressionSyntax right, int offset)
            implements ExpressionSyntax {}

    enum SubqueryKind {
        SCALAR,
        EXISTS,
        ARRAY
    }

    record Subquery(SubqueryKind kind, QuerySyntax query, int offset) implements ExpressionSyntax {}

    /** One column of the subquery in {@code SET (a, b) = (SELECT ...)}. */
    record SubqueryColumn(QuerySyntax query, int columnIndex, int columnCount, int offset)
            implements ExpressionSyntax {}

    /** {@code name => value} in an argument list. */
    record NamedArgument(String name, ExpressionSyntax value, int offset) implements ExpressionSyntax {}

    record ArrayLiteral(List<ExpressionSyntax> elements, int offset) implements ExpressionSyntax {}

    record Row(List<ExpressionSyntax> fields, int offset) implements ExpressionSyntax {}

    /** {@code (operand).fieldName}. */
    record FieldSelection(ExpressionSyntax operand, String fieldName, int offset) implements ExpressionSyntax {}

    record WhenClause(ExpressionSyntax test, ExpressionSyntax result) {}

    record Conditional(
            @Nullable ExpressionSyntax operand,
            List<WhenClause> whens,
            @Nullable ExpressionSyntax otherwise,
            int offset)
            implements ExpressionSyntax {}

    record TypeCast(ExpressionSyntax operand, SqlType type, int offset) implements ExpressionSyntax {}

    /** A cast to {@code regclass}, {@code regtype} or another alias of {@code oid}, or to an array of one. */
    record ObjectIdentifierCast(ExpressionSyntax operand, String typeName, int offset) implements ExpressionSyntax {}

    record Collate(ExpressionSyntax operand, String collationName, int offset) implements ExpressionSyntax {}

    /** {@code modifiers} is null for a call without any syntax of aggregate or window functions. */
    record FunctionCall(
            QualifiedName name,
            List<ExpressionSyntax> arguments,
            @Nullable CallModifiers modifiers) implements ExpressionSyntax {
        public static FunctionCall of(String name, int offset, List<ExpressionSyntax> arguments) {
            return new FunctionCall(new QualifiedName(List.of("pg_catalog", name), offset), arguments, null);
        }

        @Override
        public int offset() {
            return name.offset();
        }
    }

    record CallModifiers(
            boolean star,
            boolean distinct,
            List<QuerySyntax.SortItem> orderBy,
            boolean withinGroup,
            @Nullable ExpressionSyntax filter,
            @Nullable WindowSyntax window) {
        public static final CallModifiers NONE = new CallModifiers(false, false, List.of(), false, null, null);
    }
}
