package io.wharf.engine.session;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodePins;
import io.wharf.catalog.Topology;
import io.wharf.commit.DatabaseHistory;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.log.Takeovers;
import io.wharf.data.RelationDefinition;
import io.wharf.data.Retentions;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.Changes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The rows of the system tables about manifest logs and snapshot pins. Each read goes to storage. */
final class LogViews {
    private static final int MAX_VERSION_COUNT = 100;
    private static final int MAX_CONCURRENT_READS = 8;

    private LogViews() {}

    /** Returns the last versions up to {@code snapshot}, except those that the log no longer holds. */
    static List<Map<String, Object>> listCommits(SessionState session, DatabaseSnapshot snapshot) {
        ManifestLog log = openLog(session);
        Map<Long, String> tableNames = snapshot.getCatalog().getRelations().stream()
                .collect(Collectors.toMap(RelationDefinition::id, table -> table.schemaName() + "." + table.name()));
        Map<Long, Map<String, Object>> rowsByVersion = LongStream.rangeClosed(
                        Math.max(1, snapshot.getVersion() - MAX_VERSION_COUNT + 1), snapshot.getVersion())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READS,
                        version -> log.readEntry(version)
                                .map(entry -> Map.entry(version, describeEntry(entry, tableNames)))))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        // A slot at or below the floor may have been refilled by a deposed owner.
        long floorVersion = log.readRoot().floorVersion();
        return rowsByVersion.entrySet().stream()
                .filter(row -> row.getKey() > floorVersion)
                .map(Map.Entry::getValue)
                .toList();
    }

    static Map<String, Object> describeHistory(SessionState session, DatabaseSnapshot snapshot) {
        session.transactions.getTransaction().reportVersion();
        DatabaseHistory.Summary summary =
                session.database.getDatabase().getHistory().readSummary();
        Map<String, Object> row = new HashMap<>(
                Map.of("oldest_version", summary.oldestVersion(), "current_version", snapshot.getVersion()));
        Duration retention = summary.retention();
        if (retention != null) {
            row.put("retention", Retentions.convertToInterval(retention));
        }
        return row;
    }

    static List<Map<String, Object>> listTakeovers(SessionState session) {
        return Takeovers.readTakeovers(openLog(session)).stream()
                .map(takeover -> Map.<String, Object>of(
                        "epoch",
                        takeover.epoch(),
                        "owner_group",
                        takeover.groupName(),
                        "owner_node",
                        takeover.nodeId(),
                        "first_version",
                        takeover.firstVersion(),
                        "takeover_time",
                        TimeUnit.MILLISECONDS.toMicros(takeover.epochMillis())))
                .toList();
    }

    static List<Map<String, Object>> listPins(NodeServices services) {
        Topology topology = services.commitService().getTopology();
        List<Map<String, Object>> rows = new ArrayList<>();
        for (String nodeId : topology.nodes().keySet()) {
            Map<String, NodePins.DatabasePins> pinsByDatabase =
                    services.catalog().findPins(nodeId).map(NodePins::databases).orElse(Map.of());
            for (DatabaseRecord database : topology.getLiveDatabases()) {
                NodePins.DatabasePins pins = pinsByDatabase.get(database.id());
                if (pins != null) {
                    rows.add(Map.ofEntries(
                            Map.entry("node_id", nodeId),
                            Map.entry("database_name", database.name()),
                            Map.entry("standing_version", pins.standingVersion()),
                            Map.entry("held_versions", pins.heldVersions())));
                }
            }
        }
        return rows;
    }

    private static Map<String, Object> describeEntry(StoredEntry entry, Map<Long, String> tableNames) {
        List<TransactionChanges> transactions = entry.parseChanges();
        List<String> writtenTables = transactions.stream()
                .flatMap(changes -> Changes.listWrittenTableIds(changes).stream())
                .flatMap(tableId -> Stream.ofNullable(tableNames.get(tableId)))
                .distinct()
                .sorted()
                .toList();
        Map<String, Object> row = new HashMap<>(Map.ofEntries(
                Map.entry("version", entry.getVersion()),
                Map.entry("epoch", entry.getEpoch()),
                Map.entry("is_takeover", entry.isFence()),
                Map.entry("transaction_count", transactions.size()),
                Map.entry(
                        "schema_change_count",
                        transactions.stream()
                                .mapToInt(TransactionChanges::getSchemaChangesCount)
                                .sum()),
                Map.entry(
                        "rewrite_count",
                        transactions.stream()
                                .mapToInt(TransactionChanges::getRewritesCount)
                                .sum()),
                Map.entry("written_tables", writtenTables),
                Map.entry("size_bytes", entry.content().size())));
        if (entry.entry().getCommitMicros() != 0) {
            row.put("commit_time", entry.entry().getCommitMicros());
        }
        return row;
    }

    private static ManifestLog openLog(SessionState session) {
        return new ManifestLog(
                session.services.commitService().getEnvironment().store(),
                session.database.getDatabase().getId());
    }
}
