package io.wharf.data;

import java.util.List;

/** A table or view. Both share one namespace within a schema. */
public sealed interface RelationDefinition permits TableDefinition, ViewDefinition {
    /** Returns a random positive id that is never reused. */
    long id();

    String schemaName();

    String name();

    List<ColumnDefinition> columns();
}
