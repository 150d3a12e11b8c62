package io.wharf.server.node;

import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.engine.session.RecurringQueries.Sample;
import io.wharf.executor.local.runtime.TimeArithmetic;
import io.wharf.sql.parser.Keywords;
import io.wharf.table.TableSnapshot;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionAccess;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives cheap queries from projections. They load a starting node's pending rows, upper pages and classes. */
final class ProjectionWarmup {
    private ProjectionWarmup() {}

    /** Returns none for a projection that might not serve them. */
    static List<Sample> listQueries(String databaseName, TableSnapshot table) {
        return ProjectionLayout.listLayouts(table.getDefinition()).stream()
                .filter(layout -> !layout.getDefinition().hasExpressions()
                        && ProjectionAccess.describeProjection(table, layout).isComplete())
                .flatMap(layout -> formatQueries(table.getDefinition(), layout.getDefinition()))
                .map(sql -> new Sample(databaseName, ComputeNode.ADMIN_USER, Map.of(), sql, List.of(), List.of()))
                .toList();
    }

    private static Stream<String> formatQueries(TableDefinition table, IndexDefinition index) {
        ProjectionDefinition projection = Objects.requireNonNull(index.projection());
        Function<IndexDefinition.Key, String> quoteColumn = key ->
                Keywords.quoteIdentifier(table.getColumnById(key.columnId()).name());
        String time = quoteColumn.apply(index.keys().getLast());
        boolean hasClock = TimeArithmetic.isTemporal(
                table.getColumnById(index.keys().getLast().columnId()).type());
        String rows = " FROM %s.%s WHERE %s"
                .formatted(
                        Keywords.quoteIdentifier(table.schemaName()),
                        Keywords.quoteIdentifier(table.name()),
                        Stream.concat(
                                        index.keys().stream()
                                                .limit(index.keys().size() - 1)
                                                .map(key -> quoteColumn.apply(key) + " IS NULL"),
                                        Stream.of(time
                                                + (hasClock
                                                        ? " >= now() - interval '1 day' AND " + time
                                                                + " < '2999-01-01 00:00:00+00'"
                                                        : " > 0")))
                                .collect(Collectors.joining(" AND ")));
        String measures = projection.measures().stream()
                .filter(measure -> measure.filterSql() == null
                        && measure.argument() != null
                        && measure.argument().expressionSql() == null)
                .map(measure -> ", " + measure.function() + "(" + quoteColumn.apply(measure.argument()) + ")")
                .collect(Collectors.joining());
        String group = projection.groupings().stream()
                .flatMap(List::stream)
                .limit(1)
                .filter(key -> key.expressionSql() == null)
                .map(quoteColumn)
                .findFirst()
                .orElse("true");
        return Stream.of(
                "SELECT count(*)" + measures + rows,
                "SELECT " + group + ", count(*)" + rows + " GROUP BY 1 ORDER BY 1",
                "SELECT " + time + rows + " ORDER BY 1 DESC LIMIT 1");
    }
}
