package io.wharf.engine.statement;

import com.google.common.base.Suppliers;
import io.wharf.data.SqlType;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.DatabaseReads;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.PlanSizes;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A statement as bound in one environment. Immutable. */
public final class BoundPlan {
    private final BindEnvironment environment;
    private final List<SqlType> declaredTypes;
    private final BoundStatement bound;
    private final CommandQueries queries;
    private final Set<Integer> largeColumnIds;
    private final Supplier<Long> sizeBytes = Suppliers.memoize(this::computeSizeBytes);

    BoundPlan(BindEnvironment environment, List<SqlType> declaredTypes, BoundStatement bound, CommandQueries queries) {
        this.environment = environment;
        this.declaredTypes = declaredTypes;
        this.bound = bound;
        this.queries = queries;
        largeColumnIds = findLargeColumnIds(environment);
    }

    private Set<Integer> findLargeColumnIds(BindEnvironment current) {
        return bound.command() instanceof Write write
                ? current.largeColumnIds().apply(write.table().id())
                : Set.of();
    }

    /** Returns whether binding in {@code other}, of the same database, would yield this plan again. */
    boolean isValidFor(BindEnvironment other, SchemaHistory history) {
        return bound.cacheable()
                && environment.catalog().equals(other.catalog())
                && environment.searchPath().equals(other.searchPath())
                && environment.timeZone().equals(other.timeZone())
                && environment.minInheritedColumnCount() == other.minInheritedColumnCount()
                && largeColumnIds.equals(findLargeColumnIds(other))
                && environment.literalTimeZone().equals(other.literalTimeZone())
                && bound.uses().isValidFor(other.roles())
                && hasCurrentOtherCatalogs(history);
    }

    private boolean hasCurrentOtherCatalogs(SchemaHistory history) {
        for (DatabaseReads reads : bound.otherDatabases()) {
            if (!history.openDatabase(reads.databaseName()).equals(reads.catalog())) {
                return false;
            }
        }
        return true;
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

    /** Returns the heap that the plan and its prepared queries retain. */
    public long estimateSizeBytes() {
        return sizeBytes.get();
    }

    private long computeSizeBytes() {
        long sizeBytes = Stream.concat(
                        CommandQueries.listPlans(bound.command()).stream(), bound.definitionPlans().stream())
                .mapToLong(PlanSizes::estimateSizeBytes)
                .sum();
        // A point write also has plans for its source, its matched rows and its unmatched rows.
        return bound.command() instanceof Write ? 2 * sizeBytes : sizeBytes;
    }
}
