package io.wharf.engine;

import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;
import java.nio.file.Path;

/** The identity and limits of one node's {@link Engine}. {@code spillDirectory} exists, and takes the results that do not fit the heap. */
public record EngineOptions(
        String nodeId,
        String groupName,
        Path spillDirectory,
        WriteLimits writeLimits,
        SessionMemory.Limits sessionLimits) {
    /** Returns limits that suit this process's cores and heap. */
    public static EngineOptions createDefault(String nodeId, String groupName, Path spillDirectory) {
        return new EngineOptions(
                nodeId, groupName, spillDirectory, WriteLimits.createDefault(), SessionMemory.Limits.createDefault());
    }
}
