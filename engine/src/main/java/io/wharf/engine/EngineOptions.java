package io.wharf.engine;

import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;

/** The identity and limits of one node's {@link Engine}. */
public record EngineOptions(
        String nodeId, String groupName, WriteLimits writeLimits, SessionMemory.Limits sessionLimits) {
    /** Returns limits that suit this process's cores and heap. */
    public static EngineOptions createDefault(String nodeId, String groupName) {
        return new EngineOptions(nodeId, groupName, WriteLimits.createDefault(), SessionMemory.Limits.createDefault());
    }
}
