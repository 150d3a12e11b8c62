package io.wharf.data;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The schemas, tables and views of one database at one version. Immutable. */
public interface SchemaCatalog {
    Set<String> getSchemaNames();

    Collection<RelationDefinition> getRelations();

    Optional<RelationDefinition> findRelation(String schemaName, String relationName);

    Optional<RelationDefinition> findRelation(long relationId);

    /** Returns the owners and grants. An object without an entry has the default list of its kind. */
    Map<AccessKey, AccessList> getAccessLists();
}
