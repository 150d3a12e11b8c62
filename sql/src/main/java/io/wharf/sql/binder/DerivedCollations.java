package io.wharf.sql.binder;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.parser.Collations;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Derives which text expressions of a statement have the collation "C" or "POSIX". */
final class DerivedCollations {
    /** In ascending order of precedence. */
    private enum Collation {
        DEFAULT,
        IMPLICIT_ASCII,
        EXPLICIT_UNICODE,
        EXPLICIT_ASCII
    }

    private final IdentityHashMap<Expression, Collation> collations = new IdentityHashMap<>(0);
    private final Set<Symbol> asciiSymbols = new HashSet<>();

    void recordClause(Expression operand, String collationName) {
        collations.put(
                operand, Collations.isAscii(collationName) ? Collation.EXPLICIT_ASCII : Collation.EXPLICIT_UNICODE);
    }

    /** {@code values} stand for {@code columns}. */
    void recordColumns(List<ColumnDefinition> columns, List<? extends Expression> values) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).hasAsciiCollation()) {
                collations.put(values.get(index), Collation.IMPLICIT_ASCII);
            }
        }
    }

    /** Returns {@code copy}, which replaces the instance {@code source}. */
    Expression recordCopy(Expression copy, Expression source) {
        Collation collation = collations.isEmpty() ? null : collations.get(source);
        if (collation != null) {
            collations.put(copy, collation);
        }
        return copy;
    }

    /** Records that the values of {@code symbol} are computed from {@code sources}. */
    void recordSymbol(Symbol symbol, List<Expression> sources) {
        if (isAscii(sources)) {
            asciiSymbols.add(symbol);
        }
    }

    /** Records that {@code symbols} take the values of {@code row}, by position. */
    void recordRow(List<Symbol> symbols, List<Expression> row) {
        for (int index = 0; index < symbols.size(); index++) {
            recordSymbol(symbols.get(index), List.of(row.get(index)));
        }
    }

    /** Returns whether a function of {@code arguments} takes only ASCII characters for letters. */
    boolean isAscii(List<Expression> arguments) {
        Collation collation = combineCollations(arguments);
        return collation == Collation.IMPLICIT_ASCII || collation == Collation.EXPLICIT_ASCII;
    }

    private Collation combineCollations(List<Expression> expressions) {
        Collation combined = Collation.DEFAULT;
        for (Expression expression : expressions) {
            Collation collation = deriveCollation(expression);
            combined = collation.compareTo(combined) > 0 ? collation : combined;
        }
        return combined;
    }

    private Collation deriveCollation(Expression expression) {
        if (!Collations.isCollatable(expression.type())) {
            return Collation.DEFAULT;
        }
        Collation recorded = collations.get(expression);
        if (recorded != null) {
            return recorded;
        }
        if (expression instanceof Expression.Column(Symbol symbol)) {
            return symbol.type().kind() == TypeKind.NAME || asciiSymbols.contains(symbol)
                    ? Collation.IMPLICIT_ASCII
                    : Collation.DEFAULT;
        }
        Plan subquery = Expressions.getSubquery(expression);
        return combineCollations(
                subquery == null ? Expressions.getOperands(expression) : Field.referenceSymbols(subquery.outputs()));
    }
}
