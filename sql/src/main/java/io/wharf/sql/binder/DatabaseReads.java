package io.wharf.sql.binder;

import java.util.Map;

/**
 * What a statement reads in one other database than its own.
 *
 * @param catalog the catalog that the statement is bound to
 * @param tableIdsByScanId the scanned tables. A plan knows a table by its own id, unless another database of the statement has that id too
 * @param statement the whole command, with the relations, columns and policies of this database only
 */
public record DatabaseReads(
        String databaseName,
        SchemaHistory.DatabaseCatalog catalog,
        Map<Long, Long> tableIdsByScanId,
        BoundStatement statement) {}
