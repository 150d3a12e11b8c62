package io.wharf.executor.distributed;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.util.ArrayList;
import java.util.List;

/** The rows of one part of a scan. If {@code tooLarge}, they exceeded the size limit and are missing. */
record PartResult(List<RowBatch> batches, boolean tooLarge) {
    /** Reads and closes {@code rows}. */
    static PartResult collectRows(RowStream rows, long maxBytes) {
        try (rows) {
            List<RowBatch> batches = new ArrayList<>();
            long sizeBytes = 0;
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                sizeBytes += batch.getSizeBytes();
                if (sizeBytes > maxBytes) {
                    return new PartResult(List.of(), true);
                }
                batches.add(batch);
            }
            return new PartResult(batches, false);
        }
    }
}
