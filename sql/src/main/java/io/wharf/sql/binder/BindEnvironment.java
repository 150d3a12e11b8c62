package io.wharf.sql.binder;

import io.wharf.data.SchemaCatalog;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * Everything besides its text and parameter types that the meaning of a statement depends on.
 *
 * @param searchPath schema names with {@code $user} already replaced; schemas that do not exist are skipped
 * @param timeZone the session's zone, which casts use
 * @param literalTimeZone the zone of literals that name none: the session's zone when the statement was prepared
 * @param minInheritedColumnCount how many columns an update must leave unchanged in order to write partial rows
 * @param largeColumnIds returns, for a table id, the columns whose values are now so large that an update should not copy them
 */
public record BindEnvironment(
        SchemaCatalog catalog,
        String databaseName,
        List<String> searchPath,
        ZoneId timeZone,
        ZoneId literalTimeZone,
        PolicyRoles roles,
        int minInheritedColumnCount,
        LongFunction<Set<Integer>> largeColumnIds) {
    /** Creates an environment without row security, whose plans must not run for a user. */
    public BindEnvironment(SchemaCatalog catalog, String databaseName, List<String> searchPath, ZoneId timeZone) {
        this(
                catalog,
                databaseName,
                searchPath,
                timeZone,
                timeZone,
                PolicyRoles.EXEMPT,
                Integer.MAX_VALUE,
                _ -> Set.of());
    }

    /** Returns the environment for the relations of another database, to which the session's search path does not apply. */
    BindEnvironment withDatabase(String name, SchemaCatalog otherCatalog) {
        return new BindEnvironment(
                otherCatalog,
                name,
                List.of(),
                timeZone,
                literalTimeZone,
                roles,
                minInheritedColumnCount,
                largeColumnIds);
    }

    public BindEnvironment withLiteralTimeZone(ZoneId zone) {
        return new BindEnvironment(
                catalog, databaseName, searchPath, timeZone, zone, roles, minInheritedColumnCount, largeColumnIds);
    }
}
