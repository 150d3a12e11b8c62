package io.wharf.data;

import java.util.Collection;
import java.util.Optional;
import java.util.Set;

/** The schemas, tables and views of one database at one version. Immutable. */
public interface SchemaCatalog {
    Set<String> getSchemaNames();

    Collection<RelationDefinition> getRelations();

    Optional<RelationDefinition> findRelation(String schemaName, String relationName);
}
