package io.wharf.table.write;

import io.wharf.table.projection.state.ProjectionDeltas;
import java.util.HashMap;
import java.util.Map;

/**
 * Encodes the successive workspaces of one transaction's commit. It reuses the previous result, so after a catch-up it encodes only what
 * has changed. The bases of all workspaces that it was given stay pinned until the commit. One thread uses it.
 */
public final class CommitEncoder {
    private final ProjectionDeltas deltas = new ProjectionDeltas();
    private final Map<Long, EncodedSegments> segmentsByTableId = new HashMap<>(2);

    ProjectionDeltas getDeltas() {
        return deltas;
    }

    EncodedSegments getSegments(long tableId) {
        return segmentsByTableId.computeIfAbsent(tableId, _ -> new EncodedSegments());
    }
}
