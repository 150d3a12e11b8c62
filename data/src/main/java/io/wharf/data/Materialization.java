package io.wharf.data;

import java.util.List;

/** The query of a materialized view, as in a {@link ViewDefinition}. The view is otherwise a table. */
public record Materialization(String querySql, List<ViewDefinition.Dependency> dependencies, boolean isPopulated)
        implements TableVariant {}
