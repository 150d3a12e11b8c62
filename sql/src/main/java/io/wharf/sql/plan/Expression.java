package io.wharf.sql.plan;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.ScalarFunction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression with PostgreSQL's semantics. Every coercion is an explicit {@link Cast}, and no node has
 * the type UNKNOWN. The binder lowers BETWEEN, NULLIF, simple CASE, IS TRUE and row comparisons to these nodes.
 */
public sealed interface Expression {
    SqlType type();

    /** An expression of type boolean. */
    sealed interface Condition extends Expression {
        @Override
        default SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    record Constant(SqlType type, @Nullable Object value) implements Expression {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Constant constant
                    && type.equals(constant.type)
                    && Objects.equals(getComparableValue(), constant.getComparableValue());
        }

        @Override
        public int hashCode() {
            return 31 * type.hashCode() + Objects.hashCode(getComparableValue());
        }

        /** A byte array is equal only to itself, so each one is wrapped. */
        private @Nullable Object getComparableValue() {
            SqlType elementType = type.elementType();
            if (elementType != null
                    && (elementType.kind() == TypeKind.BYTEA
                            || elementType.kind().isEncoded())
                    && value instanceof List<?> elements) {
                return elements.stream()
                        .map(element -> new Constant(elementType, element))
                        .toList();
            }
            return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
        }
    }

    /** {@code index} is 0 for {@code $1}. */
    record Parameter(SqlType type, int index) implements Expression {}

    record Column(Symbol symbol) implements Expression {
        @Override
        public SqlType type() {
            return symbol.type();
        }
    }

    record Call(ScalarFunction function, List<Expression> arguments) implements Expression {
        @Override
        public SqlType type() {
            return function.resultType();
        }
    }

    /** {@code context} decides whether an overlong string is truncated (EXPLICIT) or is an error. */
    record Cast(SqlType type, Expression operand, CastContext context) implements Expression {}

    record When(Expression condition, Expression result) {}

    /** Only the chosen result is evaluated. Every result has exactly {@code type}. */
    record Case(SqlType type, List<When> whens, Expression otherwise) implements Expression {}

    /** Evaluates the volatile {@code value} once for each row, however often {@code body} refers to it. */
    record Let(Expression value, Expression body) implements Expression {
        @Override
        public SqlType type() {
            return body.type();
        }
    }

    /** The value of the innermost enclosing {@link Let}. It counts as volatile, and is never inside a subquery of the body. */
    record LetValue(SqlType type) implements Expression {}

    record Coalesce(SqlType type, List<Expression> operands) implements Expression {}

    record ArrayConstructor(SqlType type, List<Expression> elements) implements Expression {}

    /** {@code query} has one output. More than one row is error 21000. */
    record ScalarSubquery(SqlType type, Plan query) implements Expression {}

    record ArraySubquery(SqlType type, Plan query) implements Expression {}

    record And(List<Expression> operands) implements Condition {}

    record Or(List<Expression> operands) implements Condition {}

    record Not(Expression operand) implements Condition {}

    record IsNull(Expression operand) implements Condition {}

    /** The operands have one type kind, or are both integers, or are both strings. Modifiers may differ. */
    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements Condition {}

    /** Each item relates to {@code operand} as the operands of a {@link Comparison} do. */
    record InList(Expression operand, List<Expression> items) implements Condition {}

    /** {@code operand operator ANY (array)}, or ALL if {@code all}. */
    record ArrayComparison(ComparisonOperator operator, boolean all, Expression operand, Expression array)
            implements Condition {}

    record Exists(Plan query) implements Condition {}

    /** {@code (operands) operator ANY (query)}, or ALL if {@code all}. IN is {@code = ANY}. */
    record SubqueryComparison(ComparisonOperator operator, boolean all, List<Expression> operands, Plan query)
            implements Condition {}
}
