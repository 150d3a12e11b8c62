package io.wharf.server.console;

import com.samskivert.mustache.Template;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Visibility;
import io.wharf.engine.api.RunningStatement;
import io.wharf.server.node.NodeState;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.protocol.Witnesses;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The values of the console's template, which escapes all of them. */
record ConsolePage(
        List<TimeTick> timeTicks,
        List<String> problems,
        List<GroupPanel> groups,
        List<DatabaseRow> databases,
        boolean showsStorage,
        List<StorageRow> storageNodes,
        List<StatementRow> statements) {
    private static final Template TEMPLATE = ConsoleFrame.compileTemplate("console.html");

    record TimeTick(long x, String label) {}

    /** {@code ownerState} is null if the viewer may not see the owner's group. */
    record DatabaseRow(DatabaseRecord database, @Nullable NodeState ownerState) {}

    record StorageRow(int index, NodeState state, String freeSpace, String excludedNodes, boolean isFull) {
        String name() {
            int witnessIndex = index - Witnesses.getNodeIndex(0);
            return witnessIndex < 0 ? "storage-" + index : witnessIndex == 0 ? "witness" : "witness-" + witnessIndex;
        }
    }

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
                        .orElseGet(() -> new StorageRow(node.getKey(), NodeState.UNRESPONSIVE, "", "", false)))
                .toList();
        return new ConsolePage(
                listTimeTicks(sample.time(), minuteCount),
                ClusterProblems.listProblems(sample, storageNodes, visibility),
                nodeIdsByGroup.entrySet().stream()
                        .map(group -> GroupPanel.createPanel(
                                group.getKey(), group.getValue(), sample, minuteCount * GroupPanel.WINDOWS_PER_MINUTE))
                        .toList(),
                sample.topology().getLiveDatabases().stream()
                        .filter(visibility::showsDatabase)
                        .sorted(Comparator.comparing(DatabaseRecord::name))
                        .map(database -> new DatabaseRow(
                                database,
                                visibility.showsNodes(database.lease().groupName())
                                        ? sample.getNodeState(database.lease().nodeId())
                                        : null))
                        .toList(),
                viewer.isSuperuser(),
                storageNodes,
                listStatements(sample, viewer));
    }

    String renderHtml() {
        return TEMPLATE.execute(this);
    }

    private static StorageRow describeStorageNode(int index, StorageNodeStatus status) {
        return new StorageRow(
                index,
                NodeState.convertStorageState(status.state()),
                GroupPanel.formatNumber(status.usableBytes() / 1e9) + " GB",
                status.excludedNodes().stream().map(peer -> "storage-" + peer).collect(Collectors.joining(", ")),
                status.isFull());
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

    /** The time axis has {@code minuteCount} minutes, and ends at {@code endTime}. */
    private static List<TimeTick> listTimeTicks(Instant endTime, int minuteCount) {
        int stepSeconds = minuteCount > 5 ? 120 : minuteCount > 2 ? 60 : 30;
        long endSeconds = endTime.getEpochSecond();
        return LongStream.iterate(
                        endSeconds % stepSeconds,
                        ageSeconds -> ageSeconds < 60L * minuteCount,
                        ageSeconds -> ageSeconds + stepSeconds)
                .mapToObj(ageSeconds -> new TimeTick(
                        GroupPanel.PLOT_WIDTH - GroupPanel.PLOT_WIDTH * ageSeconds / (60L * minuteCount),
                        LocalTime.ofInstant(Instant.ofEpochSecond(endSeconds - ageSeconds), ZoneOffset.UTC)
                                .toString()))
                .toList();
    }
}
