package io.wharf.server.console;

import com.google.common.io.Resources;
import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Visibility;
import io.wharf.engine.api.RunningStatement;
import io.wharf.server.node.NodeState;
import io.wharf.store.StorageNodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The values of the console's template, which escapes all of them. */
record ConsolePage(
        String userName,
        Instant time,
        int minuteCount,
        List<String> problems,
        List<GroupPanel> groups,
        List<DatabaseRow> databases,
        boolean showsStorage,
        List<StorageRow> storageNodes,
        List<StatementRow> statements) {
    private static final Template TEMPLATE = compileTemplate();

    record DatabaseRow(DatabaseRecord database, NodeState ownerState) {}

    record StorageRow(int index, NodeState state, String freeSpace, String excludedNodes) {}

    record StatementRow(String nodeId, RunningStatement statement, String elapsedTime) {}

    /** The page has only what the viewer may also see in the system views. */
    static ConsolePage createPage(ClusterSample sample, Visibility visibility) {
        Principal viewer = visibility.viewer();
        int windowCount = sample.reports().values().stream()
                .mapToInt(report -> report.windows().size())
                .reduce(1, Math::max);
        int minuteCount = Math.ceilDiv(windowCount, GroupPanel.WINDOWS_PER_MINUTE);
        Map<String, List<String>> nodeIdsByGroup = sample.topology().nodes().values().stream()
                .filter(node -> node.state() != NodeRecord.State.STOPPED && visibility.showsUsage(node.getGroupName()))
                .sorted(Comparator.comparing(NodeRecord::getNodeId))
                .collect(Collectors.groupingBy(
                        NodeRecord::getGroupName,
                        TreeMap::new,
                        Collectors.mapping(NodeRecord::getNodeId, Collectors.toList())));
        List<StorageRow> storageNodes = sample.storageNodes().entrySet().stream()
                .map(node -> node.getValue()
                        .map(status -> describeStorageNode(node.getKey(), status))
                        .orElseGet(() -> new StorageRow(node.getKey(), NodeState.UNRESPONSIVE, "", "")))
                .toList();
        return new ConsolePage(
                viewer.getRoleName(),
                sample.time().truncatedTo(ChronoUnit.SECONDS),
                minuteCount,
                listProblems(sample, storageNodes),
                nodeIdsByGroup.entrySet().stream()
                        .map(group -> GroupPanel.createPanel(
                                group.getKey(), group.getValue(), sample, minuteCount * GroupPanel.WINDOWS_PER_MINUTE))
                        .toList(),
                sample.topology().getLiveDatabases().stream()
                        .filter(visibility::showsDatabase)
                        .sorted(Comparator.comparing(DatabaseRecord::name))
                        .map(database -> new DatabaseRow(
                                database, sample.getNodeState(database.lease().nodeId())))
                        .toList(),
                viewer.isSuperuser(),
                storageNodes,
                listStatements(sample, viewer));
    }

    String renderHtml() {
        return TEMPLATE.execute(this);
    }

    /** A compute node that was shut down or removed is no problem. */
    private static List<String> listProblems(ClusterSample sample, List<StorageRow> storageNodes) {
        Map<String, NodeState> states = new LinkedHashMap<>();
        storageNodes.forEach(node -> states.put("storage-" + node.index(), node.state()));
        sample.topology().nodes().values().stream()
                .filter(node -> node.state() != NodeRecord.State.STOPPED)
                .forEach(node -> states.put(node.getNodeId(), sample.getNodeState(node.getNodeId())));
        return states.entrySet().stream()
                .filter(node -> node.getValue() != NodeState.UP)
                .map(node -> node.getValue().describeProblem(node.getKey()))
                .toList();
    }

    private static StorageRow describeStorageNode(int index, StorageNodeStatus status) {
        return new StorageRow(
                index,
                NodeState.convertStorageState(status.state()),
                GroupPanel.formatNumber(status.usableBytes() / 1e9) + " GB",
                status.excludedNodes().stream().map(peer -> "storage-" + peer).collect(Collectors.joining(", ")));
    }

    private static List<StatementRow> listStatements(ClusterSample sample, Principal viewer) {
        return sample.reports().entrySet().stream()
                .flatMap(report -> report.getValue().statements().stream()
                        .filter(statement -> viewer.actsAsRoleId(statement.roleId()))
                        .map(statement -> new StatementRow(
                                report.getKey(), statement, GroupPanel.formatLatency(statement.elapsedMicros() / 1e3))))
                .sorted(Comparator.comparingLong(row -> -row.statement().elapsedMicros()))
                .limit(ActivityRecorder.MAX_STATEMENT_COUNT)
                .toList();
    }

    private static Template compileTemplate() {
        try {
            return Mustache.compiler()
                    .compile(Resources.toString(
                            Resources.getResource(ConsolePage.class, "console.html"), StandardCharsets.UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
