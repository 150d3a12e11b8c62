package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Generator;
import io.wharf.data.Identity;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import java.util.List;
import java.util.Set;

/** Defines the generators of serial and identity columns, and binds their values. */
final class Identities {

    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    private Identities() {}

    static Identity createIdentity(ColumnDefinition column, SchemaSyntax.IdentityClause clause) {
        if (clause.increment() <= 0) {
            throw WharfException.createUnsupported("an identity column with INCREMENT " + clause.increment());
        }
        return restartIdentity(
                column,
                new Identity(
                        column.id(),
                        clause.kind(),
                        0,
                        clause.start(),
                        clause.start(),
                        clause.increment(),
                        0,
                        false,
                        null),
                clause.start());
    }

    /** Returns {@code identity} with a new counter, so that its next value is {@code value}. */
    static Identity restartIdentity(ColumnDefinition column, Identity identity, long value) {
        checkRange(column, value);
        return new Identity(
                column.id(),
                identity.kind(),
                GeneratedIds.generateId(),
                identity.start(),
                value,
                identity.increment(),
                0,
                false,
                identity.sequenceName());
    }

    /** Throws 22023 unless a generator of {@code column} can start at {@code value}. */
    static void checkRange(ColumnDefinition column, long value) {
        if (!INTEGER_KINDS.contains(column.type().kind())) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE, "identity column type must be smallint, integer, or bigint");
        }
        if (value < 1 || value > Generator.getMaxValue(column.type())) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "START or RESTART value (" + value + ") must be between 1 and "
                            + Generator.getMaxValue(column.type()));
        }
    }

    /** Returns the volatile call that yields the column's next value. SQL cannot name this function. */
    static Expression createNextValue(ColumnDefinition column, Identity identity) {
        Generator generator = identity.createGenerator(column);
        ScalarFunction function = new ScalarFunction(
                identity.formatFunctionName(),
                List.of(),
                column.type(),
                Volatility.VOLATILE,
                false,
                null,
                (_, session) -> session.takeNextValue(generator));
        return new Expression.Call(function, List.of());
    }
}
