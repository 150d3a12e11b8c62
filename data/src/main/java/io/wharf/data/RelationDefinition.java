package io.wharf.data;

import java.util.List;
import java.util.Map;

/** A table, view, sequence or {@link UserObject}. They share one namespace within a schema. */
public sealed interface RelationDefinition permits TableDefinition, ViewDefinition, SequenceDefinition, UserObject {
    /** The key in {@link #comments} of the comment on the relation itself. */
    int RELATION_COMMENT_KEY = -1;

    /** Returns a random positive id that is never reused. */
    long id();

    String schemaName();

    String name();

    List<ColumnDefinition> columns();

    /** Returns the texts of COMMENT ON, by column id. */
    Map<Integer, String> comments();

    RelationDefinition withComments(Map<Integer, String> newComments);

    RelationDefinition withName(String newSchemaName, String newName);

    /** Returns the ordinary view with the id and query of a materialized view. Any other relation returns itself. */
    default RelationDefinition describeAsView() {
        return this;
    }

    /** Returns the relations that the query of this view, materialized view or function reads, and that only CASCADE can drop. */
    default List<ViewDefinition.Dependency> listSources() {
        return describeAsView() instanceof ViewDefinition view ? view.dependencies() : List.of();
    }

    default boolean isStream() {
        return this instanceof ViewDefinition view && view.stream() != null;
    }

    default boolean readsRelation(long relationId) {
        return listSources().stream().anyMatch(dependency -> dependency.relationId() == relationId);
    }
}
