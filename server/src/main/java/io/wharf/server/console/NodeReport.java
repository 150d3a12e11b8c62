package io.wharf.server.console;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.wharf.engine.api.RunningStatement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What a compute node tells the node that renders the console.
 *
 * @param totals the counts since the process started, as is {@code cpuMillis}
 * @param windows the counts of consecutive windows of {@link ActivityRecorder#WINDOW}, the newest first
 * @param httpPort 0 if the node has no console, or must not report it yet
 */
record NodeReport(
        int sessionCount,
        long cpuMillis,
        StatementCounts totals,
        List<StatementCounts> windows,
        List<RunningStatement> statements,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int httpPort) {
    private static final ObjectMapper JSON = new ObjectMapper();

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
