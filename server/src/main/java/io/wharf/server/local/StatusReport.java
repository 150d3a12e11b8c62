package io.wharf.server.local;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.Lists;
import io.wharf.catalog.ClusterStatus;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.Lease;
import io.wharf.catalog.NodeRecord;
import io.wharf.common.ClusterFormat;
import io.wharf.server.node.MonitoringServer;
import io.wharf.server.node.NodeState;
import io.wharf.server.node.StorageProcess;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.protocol.ShardLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * What {@code cluster status} prints.
 *
 * @param databasesError why {@code databases} is empty, if the catalog could not be read
 * @param zoneRisks a sentence for each zone whose loss would stop storage or a group
 * @param suspendedTasks a sentence for each background task that no node runs, because nodes have exited during it
 * @param formatVersion the cluster format version, or null if the catalog could not be read
 */
public record StatusReport(
        String user,
        String password,
        List<NodeEntry> nodes,
        List<DatabaseEntry> databases,
        @Nullable String databasesError,
        List<String> zoneRisks,
        List<String> suspendedTasks,
        @Nullable Integer formatVersion) {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(4);
    private static final int MAX_TIMEOUT_COUNT = 8;

    /** {@code commitRequestBytes} is the size of the commit requests that a compute node has received as an owner. */
    public record NodeEntry(
            @JsonUnwrapped LocalNode node,
            @Nullable String zone,
            @Nullable Long pid,
            NodeState state,
            @Nullable String problem,
            @Nullable Long commitRequestBytes) {}

    /** {@code writable} says whether the owner is up and has finished its takeover. */
    public record DatabaseEntry(
            String name,
            String ownerGroup,
            String ownerNode,
            long epoch,
            boolean writable,
            @Nullable String standbyNode) {}

    /** Asks all nodes and the catalog at once, each with a timeout, so that dead or paused nodes cost little time. */
    public static StatusReport readReport(ClusterDirectory directory)
            throws IOException, InterruptedException, ExecutionException {
        ClusterLayout layout = directory.readLayout();
        Integer zoneCount = directory.readConfiguration().local().zones();
        Executor threads = task -> Thread.ofPlatform().daemon().start(task);
        List<NodeEntry> nodes = new ArrayList<>();
        List<Future<NodeState>> states = new ArrayList<>();
        for (LocalNode node : layout.nodes()) {
            Long pid = directory
                    .getNodeDirectory(node)
                    .findProcess()
                    .map(ProcessHandle::pid)
                    .orElse(null);
            nodes.add(new NodeEntry(
                    node, zoneCount == null ? null : layout.getZone(node, zoneCount), pid, NodeState.DOWN, null, null));
            states.add(
                    pid == null
                            ? CompletableFuture.completedFuture(NodeState.DOWN)
                            : CompletableFuture.supplyAsync(
                                    () -> MonitoringServer.probeState(node.host(), node.httpPort()), threads));
        }
        ClusterStatus status = new ClusterStatus(List.of(), List.of(), List.of(), 0);
        Map<Integer, StorageNodeStatus> storageStatuses = Map.of();
        List<String> zoneRisks = List.of();
        String databasesError = "no storage majority is available";
        List<NodeEntry> storageNodes =
                nodes.stream().filter(entry -> entry.node.isStorage()).toList();
        long runningCount =
                storageNodes.stream().filter(entry -> entry.pid != null).count();
        if (storageNodes.isEmpty() || runningCount * 2 > ShardLayout.REPLICA_COUNT) {
            try (StoreConnection connection = new StoreConnection(directory.readConfiguration())) {
                Future<Map<Integer, StorageNodeStatus>> statuses =
                        CompletableFuture.supplyAsync(connection::fetchStorageStatuses, threads);
                status = awaitStatus(connection, nodes, threads);
                databasesError = null;
                storageStatuses = statuses.get();
                if (zoneCount != null) {
                    List<NodeRecord> computeNodes = Lists.transform(status.nodes(), ClusterStatus.NodeStatus::node);
                    zoneRisks = CompletableFuture.supplyAsync(() -> connection.listZoneRisks(computeNodes), threads)
                            .get();
                }
            } catch (TimeoutException | ExecutionException exception) {
                databasesError =
                        "storage did not answer: " + Objects.requireNonNullElse(exception.getCause(), exception);
            }
        }
        for (int index = 0; index < nodes.size(); index++) {
            NodeEntry entry = nodes.get(index);
            NodeState state = states.get(index).get();
            // A resumed storage node considers itself up until it learns that its peers excluded it.
            boolean excluded = state == NodeState.UP
                    && entry.node.isStorage()
                    && storageStatuses.values().stream()
                            .anyMatch(peer -> peer.excludedNodes().contains(entry.node.parseIndex()));
            state = excluded ? NodeState.RECOVERING : state;
            StorageNodeStatus storage = entry.node.isStorage() ? storageStatuses.get(entry.node.parseIndex()) : null;
            boolean isFull = state == NodeState.UP && storage != null && storage.isFull();
            nodes.set(
                    index,
                    new NodeEntry(
                            entry.node,
                            entry.zone,
                            entry.pid,
                            state,
                            isFull ? StorageProcess.FULL_DISK_CAUSE : state.getProblem(),
                            findCommitRequestBytes(status, entry.node)));
        }
        return new StatusReport(
                layout.user(),
                layout.password(),
                nodes,
                status.databases().stream().map(StatusReport::describeDatabase).toList(),
                databasesError,
                zoneRisks,
                status.suspendedTasks(),
                databasesError == null ? status.formatVersion() : null);
    }

    /** On a busy machine this process is slow itself, so it waits beyond the timeout while the compute nodes may have storage. */
    private static ClusterStatus awaitStatus(StoreConnection connection, List<NodeEntry> nodes, Executor threads)
            throws InterruptedException, ExecutionException, TimeoutException {
        Supplier<ClusterStatus> reader = () -> ClusterStatus.readStatus(connection.openCatalog());
        CompletableFuture<ClusterStatus> status = CompletableFuture.supplyAsync(reader, threads);
        for (int timeoutCount = 1; ; timeoutCount++) {
            try {
                return status.get(CATALOG_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException | ExecutionException exception) {
                List<NodeState> states = nodes.stream()
                        .filter(entry -> entry.node.isCompute()
                                && entry.pid != null
                                && ProcessHandle.of(entry.pid)
                                        .flatMap(process -> process.info().command())
                                        .isPresent())
                        .gather(Gatherers.mapConcurrent(
                                nodes.size(),
                                entry -> MonitoringServer.probeState(entry.node.host(), entry.node.httpPort())))
                        .toList();
                boolean mayHaveStorage = states.contains(NodeState.UP)
                        || (states.contains(NodeState.UNRESPONSIVE) && !states.contains(NodeState.UNAVAILABLE));
                if (timeoutCount == MAX_TIMEOUT_COUNT || !mayHaveStorage) {
                    throw exception;
                }
                if (status.isCompletedExceptionally()) {
                    status = CompletableFuture.supplyAsync(reader, threads);
                }
            }
        }
    }

    public String formatJson() throws IOException {
        return ClusterLayout.JSON.writeValueAsString(this);
    }

    public String formatText() {
        StringBuilder text =
                new StringBuilder("%-18s %-14s %-13s %8s %8s%n".formatted("NODE", "GROUP", "STATE", "SQL PORT", "PID"));
        nodes.forEach(entry -> text.append("%-18s %-14s %-13s %8s %8s%n"
                .formatted(
                        entry.node.id(),
                        entry.node.group(),
                        entry.state,
                        Objects.toString(entry.node.sqlPort(), "-"),
                        Objects.toString(entry.pid, "-"))));
        nodes.stream()
                .filter(entry -> entry.problem != null)
                .forEach(entry -> text.append(
                                entry.state == NodeState.UP
                                        ? "%s is full: %s.".formatted(entry.node.id(), entry.problem)
                                        : entry.state.describeProblem(entry.node.id()))
                        .append('\n'));
        zoneRisks.forEach(risk -> text.append(risk).append('\n'));
        suspendedTasks.forEach(task -> text.append(task).append('\n'));
        if (formatVersion != null && formatVersion < ClusterFormat.LATEST_VERSION) {
            text.append(
                    "The cluster format version is %d. Once all nodes run this release, wharf cluster finalize-upgrade raises it to %d.%n"
                            .formatted(formatVersion, ClusterFormat.LATEST_VERSION));
        }
        if (databasesError != null) {
            return text + "\nThe databases are unknown: " + databasesError;
        }
        text.append("%n%-18s %-14s %-18s %5s %8s  %s"
                .formatted("DATABASE", "OWNER GROUP", "OWNER NODE", "EPOCH", "WRITABLE", "STANDBY"));
        databases.forEach(entry -> text.append("%n%-18s %-14s %-18s %5d %8s  %s"
                .formatted(
                        entry.name,
                        entry.ownerGroup,
                        entry.ownerNode,
                        entry.epoch,
                        entry.writable ? "yes" : "no",
                        Objects.toString(entry.standbyNode, "-"))));
        return text.toString();
    }

    private static @Nullable Long findCommitRequestBytes(ClusterStatus status, LocalNode node) {
        return status.nodes().stream()
                .filter(entry -> entry.node().getNodeId().equals(node.id()))
                .findFirst()
                .flatMap(ClusterStatus.NodeStatus::heartbeat)
                .map(Heartbeat::commitRequestBytes)
                .orElse(null);
    }

    private static DatabaseEntry describeDatabase(ClusterStatus.DatabaseStatus status) {
        Lease lease = status.database().lease();
        return new DatabaseEntry(
                status.database().name(),
                lease.groupName(),
                lease.nodeId(),
                lease.epoch(),
                status.writable(),
                status.standby().map(NodeRecord::getNodeId).orElse(null));
    }
}
