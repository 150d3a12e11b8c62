package io.wharf.sql.command;

import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;

/**
 * A table at a past version.
 *
 * @param definition the definition at that version, with the table's own id
 * @param scanId the id by which plans refer to it, so that one statement can read several versions of a table
 * @param catalog the catalog at that version
 */
public record PastTable(long version, TableDefinition definition, long scanId, SchemaCatalog catalog) {
    public TableDefinition getScannedDefinition() {
        return definition.withId(scanId);
    }
}
