package io.wharf.data;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The query of a materialized view, as in a {@link ViewDefinition}. The view is otherwise a table. */
public record Materialization(
        String querySql,
        List<ViewDefinition.Dependency> dependencies,
        boolean isPopulated,
        @Nullable RefreshSchedule schedule)
        implements TableVariant {
    public Materialization withSchedule(@Nullable RefreshSchedule newSchedule) {
        return new Materialization(querySql, dependencies, isPopulated, newSchedule);
    }
}
