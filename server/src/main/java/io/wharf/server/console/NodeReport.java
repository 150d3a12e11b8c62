package io.wharf.server.console;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.wharf.connectors.subscription.SubscriptionService;
import io.wharf.engine.api.RunningStatement;
import io.wharf.engine.refresh.RefreshService;
import io.wharf.server.node.NodeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a compute node tells the node that renders the console.
 *
 * @param totals the counts since the process started, as is {@code cpuMillis}
 * @param windows the counts of consecutive windows of {@link ActivityRecorder#WINDOW}, the newest first
 * @param httpPort 0 if the node has no console, or must not report it yet
 * @param health null if either node has an earlier release
 */
record NodeReport(
        int sessionCount,
        long cpuMillis,
        StatementCounts totals,
        List<StatementCounts> windows,
        List<RunningStatement> statements,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int httpPort,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Health health,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<SubscriptionService.StoppedSubscription> stoppedSubscriptions,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RefreshService.FailingView> failingViews) {
    /** Asks for {@link #health}. An earlier release sends an empty request, and refuses a report with that field. */
    static final ByteString HEALTH_REQUEST = ByteString.copyFromUtf8("health");

    private static final ObjectMapper JSON = new ObjectMapper();

    /** What the node's {@code /health} says. {@code cause} may be empty. */
    record Health(NodeState state, String cause) {}

    static NodeReport parseReport(ByteString payload) {
        try {
            return JSON.readValue(payload.newInput(), NodeReport.class);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    ByteString encodeReport() {
        try {
            return ByteString.copyFrom(JSON.writeValueAsBytes(this));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
