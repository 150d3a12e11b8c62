package io.wharf.engine.session;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.RetentionRegistry;
import io.wharf.common.Cancellation;
import io.wharf.data.IndexDefinition;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Securable;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.access.Visibility;
import io.wharf.engine.retention.RetentionViews;
import io.wharf.engine.settings.Settings;
import io.wharf.engine.views.RefreshViews;
import io.wharf.sql.system.IndexColumns;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSize;
import io.wharf.table.TableSnapshot;
import io.wharf.table.index.IndexSize;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The rows of the system tables that describe running work, nodes, ownership and storage. */
final class OperationalViews {
    private OperationalViews() {}

    /** Returns the rows that {@code access} may see; none for any other table. */
    static List<Map<String, Object>> listRows(
            String tableName, SessionState session, SessionAccess access, DatabaseSnapshot snapshot) {
        Topology topology = session.services.commitService().getTopology();
        Principal viewer = access.getPrincipal();
        Visibility visibility = new Visibility(viewer, session.services.groupName());
        return switch (tableName) {
            case "pg_stat_activity" -> ClusterActivity.listRows(session, viewer, visibility);
            case "wharf_statement_history" -> session.services.history().listRows(viewer);
            case "pg_subscription", "pg_subscription_rel", "pg_stat_subscription", "pg_stat_subscription_stats" ->
                Optional.ofNullable(session.services.subscriptions().get())
                        .map(handler -> handler.listRows(
                                tableName,
                                session.getDatabaseName(),
                                session.getVisibleCatalog(snapshot.getCatalog()),
                                viewer.isSuperuser()))
                        .orElse(List.of());
            case "wharf_query_history" -> {
                Duration window = Duration.ofHours(
                        Long.parseLong(session.settings.getValues().getValue(Settings.QUERY_HISTORY_HOURS)));
                yield Cancellation.callCancellably(
                        () -> session.services.queryHistory().listRows(viewer, window));
            }
            case "wharf_commits" -> {
                viewer.requireSuperuser("read " + tableName);
                yield Cancellation.callCancellably(() -> LogViews.listCommits(session, snapshot));
            }
            case "wharf_history" ->
                List.of(Cancellation.callCancellably(() -> LogViews.describeHistory(session, snapshot)));
            case "wharf_streams" ->
                StreamViews.listStreams(session, snapshot, stream -> isVisible(access, viewer, snapshot, stream));
            case "wharf_materialized_views" ->
                streamVisibleTables(access, viewer, snapshot)
                        .map(TableSnapshot::getDefinition)
                        .filter(TableDefinition::isMaterializedView)
                        .map(view -> RefreshViews.describeView(
                                (DatabaseState) snapshot,
                                view,
                                session.database.getDatabase().getHistory().readClockMicros(),
                                access.ownsObject(
                                        access.getDatabase().getRelation(snapshot.getCatalog(), view),
                                        view.schemaName())))
                        .toList();
            case "wharf_ownership_history" -> Cancellation.callCancellably(() -> LogViews.listTakeovers(session));
            case "wharf_pins" -> {
                viewer.requireSuperuser("read " + tableName);
                yield Cancellation.callCancellably(() -> LogViews.listPins(session.services));
            }
            case "wharf_nodes" ->
                topology.nodes().values().stream()
                        .filter(node -> visibility.showsNodes(node.getGroupName()))
                        .map(OperationalViews::describeNode)
                        .toList();
            case "wharf_databases" ->
                topology.getLiveDatabases().stream()
                        .filter(visibility::showsDatabase)
                        .map(OperationalViews::describeDatabase)
                        .toList();
            case "wharf_table_storage" ->
                streamVisibleTables(access, viewer, snapshot)
                        .map(OperationalViews::describeStorage)
                        .toList();
            case "wharf_index_storage" ->
                streamVisibleTables(access, viewer, snapshot)
                        .flatMap(table -> IndexSize.measureIndexes(table).stream()
                                .map(size -> describeIndex(table.getDefinition(), size)))
                        .toList();
            case "wharf_retention" -> {
                List<TableDefinition> tables = streamVisibleTables(access, viewer, snapshot)
                        .map(TableSnapshot::getDefinition)
                        .toList();
                RetentionRegistry registry = new RetentionRegistry(new ManifestLog(
                        session.services.commitService().getEnvironment().store(),
                        session.database.getDatabase().getId()));
                yield Cancellation.callCancellably(
                        () -> RetentionViews.listRows(tables, registry, viewer.isSuperuser()));
            }
            case "wharf_index_advice" -> {
                List<Map<String, Object>> scans = listSuppliedRows(tableName, session);
                yield streamVisibleTables(access, viewer, snapshot)
                        .map(TableSnapshot::getDefinition)
                        .flatMap(table -> scans.stream()
                                .filter(scan -> Objects.equals(scan.get("table_id"), table.id()))
                                .flatMap(scan -> describeAdvice(
                                        table,
                                        scan,
                                        access.ownsObject(
                                                access.getDatabase().getRelation(snapshot.getCatalog(), table),
                                                table.schemaName()))))
                        .toList();
            }
            case "wharf_node_usage" ->
                listSuppliedRows(tableName, session).stream()
                        .filter(row -> {
                            NodeRecord node = topology.nodes().get((String) row.get("node_id"));
                            return node != null && visibility.showsUsage(node.getGroupName());
                        })
                        .toList();
            default -> listSuppliedRows(tableName, session);
        };
    }

    private static Stream<TableSnapshot> streamVisibleTables(
            SessionAccess access, Principal viewer, DatabaseSnapshot snapshot) {
        return snapshot.getCatalog().getRelations().stream()
                .filter(table -> table instanceof TableDefinition && !ViewStates.isStateTable(table))
                .filter(table -> isVisible(access, viewer, snapshot, table))
                .map(table -> snapshot.getTable(table.id()));
    }

    private static boolean isVisible(
            SessionAccess access, Principal viewer, DatabaseSnapshot snapshot, RelationDefinition relation) {
        Securable object = access.getDatabase().getRelation(snapshot.getCatalog(), relation);
        return viewer.hasPrivilege(object, Privilege.SELECT) || access.ownsObject(object, relation.schemaName());
    }

    private static Map<String, Object> describeIndex(TableDefinition table, IndexSize size) {
        return Map.ofEntries(
                Map.entry("schema_name", table.schemaName()),
                Map.entry("table_name", table.name()),
                Map.entry("index_name", size.indexName()),
                Map.entry("run_count", size.runCount()),
                Map.entry("entry_count", size.entryCount()),
                Map.entry("size_bytes", size.sizeBytes()),
                Map.entry("unindexed_files", size.uncoveredFileCount()),
                Map.entry("built_fraction", size.builtFraction()));
    }

    /** Returns no row if a column of {@code scan} was dropped, or the index exists. Only an owner sees expressions, which quote queries. */
    private static Stream<Map<String, Object>> describeAdvice(
            TableDefinition table, Map<String, Object> scan, boolean isOwner) {
        IndexDefinition index = (IndexDefinition) Objects.requireNonNull(scan.get("index"));
        if (!Collections.disjoint(index.columnIds(), table.listDroppedColumnIds())
                || (!isOwner && index.streamTexts().findAny().isPresent())) {
            return Stream.empty();
        }
        String definition = new IndexColumns(table, index).formatUnnamedDefinition();
        if (table.indexes().stream()
                .anyMatch(other ->
                        new IndexColumns(table, other).formatUnnamedDefinition().equals(definition))) {
            return Stream.empty();
        }
        Map<String, Object> row = new HashMap<>(scan);
        row.putAll(Map.of(
                "schema_name",
                table.schemaName(),
                "table_name",
                table.name(),
                "index_columns",
                index.keys().stream()
                        .map(key -> table.getColumnById(key.columnId()).name())
                        .toList(),
                "definition",
                definition));
        return Stream.of(row);
    }

    private static List<Map<String, Object>> listSuppliedRows(String tableName, SessionState session) {
        return session.services
                .suppliedTables()
                .getOrDefault(tableName, List::of)
                .get();
    }

    private static Map<String, Object> describeNode(NodeRecord node) {
        return Map.ofEntries(
                Map.entry("node_id", node.getNodeId()),
                Map.entry("group_name", node.getGroupName()),
                Map.entry("host", node.address().host()),
                Map.entry("sql_port", node.address().sqlPort()),
                Map.entry("state", node.state().name().toLowerCase(Locale.ROOT)),
                Map.entry("incarnation", node.incarnation()));
    }

    private static Map<String, Object> describeDatabase(DatabaseRecord database) {
        return Map.ofEntries(
                Map.entry("database_name", database.name()),
                Map.entry("preferred_group", database.preferredGroup()),
                Map.entry("owner_group", database.lease().groupName()),
                Map.entry("owner_node", database.lease().nodeId()),
                Map.entry("epoch", database.lease().epoch()));
    }

    private static Map<String, Object> describeStorage(TableSnapshot table) {
        TableSize size = table.measureSize();
        Map<String, Object> row = new HashMap<>();
        row.put("live_rows", size.liveRowCount());
        row.put("deleted_rows", table.getRowCount() - size.liveRowCount());
        row.put("file_count", (long) size.fileCount());
        row.put("file_bytes", size.fileBytes());
        row.put("unflushed_rows", size.unflushedRowCount());
        row.put("unflushed_bytes", size.unflushedBytes());
        row.put("schema_name", table.getDefinition().schemaName());
        row.put("table_name", table.getDefinition().name());
        return row;
    }
}
