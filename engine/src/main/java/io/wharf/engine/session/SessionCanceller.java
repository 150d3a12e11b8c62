package io.wharf.engine.session;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Role;
import io.wharf.commit.CommitService;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.access.Principal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Cancels the statement of a session on any node, or ends the session. Thread-safe. */
public final class SessionCanceller {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);
    private static final ObjectMapper JSON = new ObjectMapper();

    private enum Outcome {
        SIGNALLED,
        NOT_FOUND,
        DENIED
    }

    /** It is permitted for a {@code superuser}, for a session of one of {@code roleIds}, or with the session's key. */
    record Request(
            int processId,
            boolean disconnect,
            boolean superuser,
            List<String> roleIds,
            @Nullable Integer secretKey) {}

    private final SessionRegistry sessions;
    private final CommitService commits;

    /** Also starts to serve the requests of other nodes. */
    public SessionCanceller(SessionRegistry sessions, CommitService commits) {
        this.sessions = sessions;
        this.commits = commits;
        commits.serveSessionCancellation(payload ->
                ByteString.copyFromUtf8(applyRequest(parseRequest(payload)).name()));
    }

    /** Handles the protocol's cancel request, which has no response. */
    public void cancelWithKey(int processId, int secretKey) {
        var _ = routeRequest(new Request(processId, false, false, List.of(), secretKey));
    }

    /** Returns false if there is no such session. Throws 42501 if {@code user} may not signal it. */
    boolean cancelAsUser(int processId, boolean disconnect, Principal user) {
        AccessPolicy policy = user.getPolicy();
        List<String> roleIds = policy.roles().values().stream()
                .filter(role -> !role.superuser() && user.actsAsRoleId(role.id()))
                .map(Role::id)
                .toList();
        Outcome outcome = routeRequest(new Request(processId, disconnect, user.isSuperuser(), roleIds, null));
        if (outcome == Outcome.DENIED) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied to " + (disconnect ? "terminate process" : "cancel query"));
        }
        return outcome == Outcome.SIGNALLED;
    }

    private Outcome routeRequest(Request request) {
        Outcome outcome = applyRequest(request);
        return outcome != Outcome.NOT_FOUND
                ? outcome
                : commits.findRunningNode(SessionRegistry.getNodeNumber(request.processId()))
                        .map(node -> sendRequest(node, request))
                        .orElse(Outcome.NOT_FOUND);
    }

    private Outcome sendRequest(NodeRecord node, Request request) {
        try {
            ByteString payload = ByteString.copyFrom(JSON.writeValueAsBytes(request));
            return Outcome.valueOf(commits.cancelPeerSession(node, payload, RESPONSE_TIMEOUT)
                    .join()
                    .toStringUtf8());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (CompletionException exception) {
            throw new WharfException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "node %s, which has process id %d, did not respond"
                            .formatted(node.getNodeId(), request.processId()),
                    exception);
        }
    }

    private Outcome applyRequest(Request request) {
        SessionState session = sessions.findSession(request.processId());
        if (session == null) {
            return Outcome.NOT_FOUND;
        }
        boolean isPermitted = request.superuser()
                || request.roleIds().contains(session.loginAccess.getRoleId())
                || (request.secretKey() != null && session.client.hasSecretKey(request.secretKey()));
        if (!isPermitted) {
            return Outcome.DENIED;
        }
        if (request.disconnect()) {
            session.client.closeConnection();
        } else {
            session.activeStatement.cancelRun();
        }
        return Outcome.SIGNALLED;
    }

    private static Request parseRequest(ByteString payload) {
        try {
            return JSON.readValue(payload.newInput(), Request.class);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
