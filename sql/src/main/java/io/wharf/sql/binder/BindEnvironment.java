package io.wharf.sql.binder;

import io.wharf.data.SchemaCatalog;
import java.time.ZoneId;
import java.util.List;

/**
 * Everything besides its text and parameter types that the meaning of a statement depends on.
 *
 * @param searchPath schema names with {@code $user} already replaced; schemas that do not exist are skipped
 * @param timeZone the zone in which literals without a zone are read
 */
public record BindEnvironment(SchemaCatalog catalog, String databaseName, List<String> searchPath, ZoneId timeZone) {}
