package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.system.CatalogVectors;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Refuses the uses of a value whose text form would differ from PostgreSQL's. A {@code char(n)} value is stored without
 * padding, so a cast to {@code bpchar} loses it; a {@code regclass} or similar value is stored as a number.
 */
final class TextForms {
    private static final SqlType UNBOUNDED_CHAR = SqlType.of(TypeKind.CHAR);
    private static final Set<String> FORMATTING_FUNCTIONS =
            Set.of("format", "concat", "concat_ws", "octet_length", "array_to_string");

    /** In PostgreSQL, their result has or shows the lower bound of an array argument. */
    private static final Set<String> BOUND_PRESERVING_FUNCTIONS = Set.of(
            "||",
            "array_append",
            "array_prepend",
            "array_cat",
            "array_remove",
            "array_replace",
            "array_reverse",
            "array_sort",
            "format",
            "concat",
            "concat_ws");

    private boolean hasLostPadding;

    void recordCast(SqlType source, SqlType target) {
        SqlType sourceElement = getScalarType(source);
        hasLostPadding |= sourceElement.kind() == TypeKind.CHAR
                && sourceElement.precision() != SqlType.UNSPECIFIED
                && getScalarType(target).equals(UNBOUNDED_CHAR);
    }

    /** Records an explicit cast of {@code operand}. One to {@code bpchar} drops trailing spaces, which PostgreSQL keeps. */
    void recordExplicitCast(ExpressionSyntax operand, SqlType target) {
        hasLostPadding |= isUnboundedChar(target)
                && !(operand instanceof ExpressionSyntax.UntypedLiteral literal
                        && (literal.value() == null
                                || !(target.elementType() == null
                                        ? literal.value().endsWith(" ")
                                        : literal.value().contains(" "))));
    }

    static boolean isUnboundedChar(SqlType type) {
        return getScalarType(type).equals(UNBOUNDED_CHAR);
    }

    /** Throws 0A000 if the function or operator {@code name} reads an inexact text form of an argument. */
    void checkArguments(String name, List<SqlType> argumentTypes) {
        if (BOUND_PRESERVING_FUNCTIONS.contains(name)) {
            argumentTypes.forEach(TextForms::checkLowerBound);
        }
        if (readsTextForm(name)) {
            argumentTypes.forEach(this::checkType);
        }
    }

    static boolean readsTextForm(String functionName) {
        return FORMATTING_FUNCTIONS.contains(functionName)
                || functionName.contains("json")
                || functionName.contains("~");
    }

    /** Throws 0A000 if the text form of {@code source} is inexact and a column of type {@code target} stores it. */
    void checkAssignment(SqlType source, SqlType target) {
        SqlType targetElement = getScalarType(target);
        if (targetElement.equals(UNBOUNDED_CHAR)
                || (source.kind() == TypeKind.OID && Comparisons.isDirectlyComparable(target, SqlType.TEXT))) {
            checkType(source);
        }
    }

    /** Throws 0A000 if a value of {@code type} may have an inexact text form in this statement. */
    void checkType(SqlType type) {
        SqlType scalarType = getScalarType(type);
        if (hasLostPadding && scalarType.equals(UNBOUNDED_CHAR)) {
            throw WharfException.createUnsupported(
                            "the padding of a bpchar value, or of a char(n) value that is mixed with another length,")
                    .withHint("Cast the expression to text or to char(n).");
        }
        checkAliasType(type);
    }

    /** Throws 0A000 if {@code type} is an array whose first subscript is 0. */
    static void checkLowerBound(SqlType type) {
        if (CatalogVectors.isZeroBased(type)) {
            throw WharfException.createUnsupported("this use of an array that starts at subscript 0")
                    .withHint("Take the slice (value)[:], which starts at 1.");
        }
    }

    /** Throws 0A000 if {@code type} is an OID alias type or an array of one. */
    private static void checkAliasType(SqlType type) {
        CatalogCalls.findAliasType(getScalarType(type)).ifPresent(alias -> {
            throw WharfException.createUnsupported("this use of a " + alias.getCatalogName() + " value")
                    .withHint("Cast the value to text or to oid.");
        });
    }

    private static SqlType getScalarType(SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type);
    }
}
