package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;

/** Selects the values of a written row that are tested against the domains of their columns. */
@FunctionalInterface
interface DomainTests {
    DomainTests ALL = (_, _) -> Expressions.TRUE;
    DomainTests NONE = (_, _) -> Expressions.FALSE;

    /** Returns the condition under which {@code value}, of the column at {@code columnIndex}, is tested. */
    Expression createCondition(int columnIndex, Expression value);
}
