package io.wharf.engine.session;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Securable;
import io.wharf.engine.access.Visibility;
import io.wharf.engine.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows of {@code pg_stat_activity}, which the reading node collects from all nodes. */
public final class ClusterActivity {
    private static final String HIDDEN_QUERY = "<insufficient privilege>";
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** The statement that a session is executing. A utility statement has no {@code transactionStartMicros}. */
    record Statement(
            String text, long startMicros, @Nullable Long transactionStartMicros, long changedRowCount) {}

    /** One session. Its JSON form is sent between nodes. */
    record Activity(
            int processId,
            String databaseId,
            String databaseName,
            String userName,
            String roleId,
            String applicationName,
            long startMicros,
            String state,
            @Nullable String awaitedLock,
            @Nullable Statement statement) {}

    private ClusterActivity() {}

    /** Starts to answer the requests of other nodes. */
    public static void serveSessions(SessionRegistry sessions, CommitService commits) {
        commits.getServer()
                .registerHandler(
                        PeerMethod.LIST_SESSIONS.getId(),
                        (_, _) -> CompletableFuture.supplyAsync(() -> ByteString.copyFromUtf8(
                                JSON.valueToTree(listActivities(sessions)).toString())));
    }

    private static List<Activity> listActivities(SessionRegistry sessions) {
        return sessions.getSessions().stream()
                .map(ClusterActivity::describeSession)
                .toList();
    }

    private static Activity describeSession(SessionState session) {
        Statement statement = session.activeStatement.describeStatement();
        return new Activity(
                session.processId,
                session.database.getDatabase().getId(),
                session.getDatabaseName(),
                session.userName,
                session.loginAccess.getRoleId(),
                session.settings.getValues().getValue(Settings.APPLICATION_NAME),
                session.startMicros,
                statement != null
                        ? "active"
                        : switch (session.transactions.getStatus()) {
                            case IDLE -> "idle";
                            case IN_TRANSACTION -> "idle in transaction";
                            case FAILED -> "idle in transaction (aborted)";
                        },
                session.locks.findAwaitedLockType(),
                statement);
    }

    /** Returns the sessions that {@code viewer} may see. It omits a node that does not respond, with a warning. */
    static List<Map<String, Object>> listRows(SessionState session, Principal viewer, Visibility visibility) {
        List<Map<String, Object>> rows = new ArrayList<>();
        Cancellation.callCancellably(() -> fetchActivities(session.services)).forEach((node, activities) -> {
            if (activities == null) {
                session.sendWarning(
                        SqlState.WARNING,
                        visibility.showsNodes(node.getGroupName())
                                ? "pg_stat_activity omits node %s, which did not respond".formatted(node.getNodeId())
                                : "pg_stat_activity omits a node that did not respond");
                return;
            }
            for (Activity activity : activities) {
                boolean isOwn = viewer.actsAsRoleId(activity.roleId);
                if (visibility.showsDatabase(Securable.createForDatabase(activity.databaseId, activity.databaseName))
                        && (isOwn || visibility.showsUsage(node.getGroupName()))) {
                    rows.add(createRow(node, activity, isOwn));
                }
            }
        });
        return rows;
    }

    /** Asks all nodes at once, on connections of its own, because a large response would delay the detection of failures. */
    private static Map<NodeRecord, @Nullable List<Activity>> fetchActivities(NodeServices services) {
        CommitService commits = services.commitService();
        Map<NodeRecord, @Nullable List<Activity>> activitiesByNode = new LinkedHashMap<>();
        activitiesByNode.put(commits.getNode(), listActivities(services.sessions()));
        try (Peers peers = new Peers(commits.getEnvironment())) {
            Map<NodeRecord, CompletableFuture<ByteString>> responses = new LinkedHashMap<>();
            for (NodeRecord node : commits.getTopology().nodes().values()) {
                if (node.isUp() && !node.getNodeId().equals(services.nodeId())) {
                    responses.put(
                            node, peers.callPeer(node, PeerMethod.LIST_SESSIONS, ByteString.EMPTY, RESPONSE_TIMEOUT));
                }
            }
            responses.forEach((node, response) -> activitiesByNode.put(
                    node,
                    response.handle((_, failure) -> failure == null).join() ? parseActivities(response.join()) : null));
        }
        return activitiesByNode;
    }

    private static List<Activity> parseActivities(ByteString response) {
        try {
            return List.of(JSON.readValue(response.newInput(), Activity[].class));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Map<String, Object> createRow(NodeRecord node, Activity activity, boolean showsDetails) {
        Map<String, Object> row = new HashMap<>();
        row.put("pid", activity.processId);
        row.put("datname", activity.databaseName);
        row.put("usename", activity.userName);
        row.put("application_name", activity.applicationName);
        row.put("node_id", node.getNodeId());
        row.put("group_name", node.getGroupName());
        if (!showsDetails) {
            row.put("query", HIDDEN_QUERY);
            return row;
        }
        row.put("backend_start", activity.startMicros);
        row.put("state", activity.state);
        if (activity.awaitedLock != null) {
            row.put("wait_event_type", "Lock");
            row.put("wait_event", activity.awaitedLock);
        }
        Statement statement = activity.statement;
        if (statement != null) {
            row.put("query", statement.text);
            row.put("query_start", statement.startMicros);
            row.put("changed_rows", statement.changedRowCount);
            if (statement.transactionStartMicros != null) {
                row.put("xact_start", statement.transactionStartMicros);
            }
        }
        return row;
    }
}
