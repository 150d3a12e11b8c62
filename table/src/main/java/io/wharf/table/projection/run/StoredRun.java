package io.wharf.table.projection.run;

import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import java.util.ArrayList;
import java.util.List;

/** A run in storage. Creating it reads nothing. It caches the decoded keys of its parts, so it is worth keeping. */
public final class StoredRun extends ProjectionRun {
    private final ProjectionRunRecord record;

    public StoredRun(ProjectionRunRecord record) {
        this(record, Long.MAX_VALUE);
    }

    /** Has only the first {@code maxEntryCount} entries of {@code record}. */
    StoredRun(ProjectionRunRecord record, long maxEntryCount) {
        super(createParts(record, maxEntryCount), RunRecords.getTimeFloor(record));
        this.record = record;
    }

    public ProjectionRunRecord getRecord() {
        return record;
    }

    private static List<Part> createParts(ProjectionRunRecord record, long maxEntryCount) {
        List<Part> parts = new ArrayList<>();
        long remainingCount = maxEntryCount;
        for (ProjectionPart part : record.getPartsList()) {
            int entryCount = (int) Math.min(remainingCount, RunRecords.countEntries(part));
            if (entryCount > 0) {
                parts.add(new Part(part, part.getFirstOrdinal() + entryCount, null));
            }
            remainingCount -= entryCount;
        }
        return parts;
    }
}
