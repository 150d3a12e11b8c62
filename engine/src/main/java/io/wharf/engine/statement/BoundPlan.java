package io.wharf.engine.statement;

import io.wharf.data.SqlType;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Command;
import java.util.List;

/** A statement as bound in one environment. Immutable. */
public final class BoundPlan {
    private final BindEnvironment environment;
    private final List<SqlType> declaredTypes;
    private final BoundStatement bound;
    private final CommandQueries queries;

    BoundPlan(BindEnvironment environment, List<SqlType> declaredTypes, BoundStatement bound, CommandQueries queries) {
        this.environment = environment;
        this.declaredTypes = declaredTypes;
        this.bound = bound;
        this.queries = queries;
    }

    /** Returns whether binding in {@code other}, of the same database, would yield this plan again. */
    boolean isValidFor(BindEnvironment other) {
        return bound.cacheable()
                && environment.catalog().equals(other.catalog())
                && environment.searchPath().equals(other.searchPath())
                && environment.timeZone().equals(other.timeZone())
                && environment.literalTimeZone().equals(other.literalTimeZone());
    }

    List<SqlType> getDeclaredTypes() {
        return declaredTypes;
    }

    public BoundStatement getBoundStatement() {
        return bound;
    }

    public Command getCommand() {
        return bound.command();
    }

    public CommandQueries getQueries() {
        return queries;
    }
}
