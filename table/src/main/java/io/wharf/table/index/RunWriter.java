package io.wharf.table.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.FormatFeature;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.PartFilter;
import io.wharf.table.run.PartWriter;
import io.wharf.table.write.UploadScope;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Uploads the parts of one index's runs. {@code uploadListener} receives the key of each object. Thread-safe.
 *
 * @param hasOptionalFilters whether the parts get filters even if the index is not unique
 */
record RunWriter(UploadScope scope, IndexLayout layout, Consumer<String> uploadListener, boolean hasOptionalFilters) {
    /** A section of such a part has a directory of about the size of a leaf. */
    private static final long MAX_PART_BYTES = 16 << 20;

    private static final int MAX_FILES_PER_PART = 4;

    // Each run adds its false positives to a search, but the large ones take nearly all of the filters' memory.
    private static final int KEYS_PER_FILTER_BLOCK = 7;
    private static final int LARGE_RUN_KEYS_PER_FILTER_BLOCK = 10;
    private static final long LARGE_RUN_ENTRY_COUNT = 32_000_000;

    RunWriter(UploadScope scope, IndexLayout layout, Consumer<String> uploadListener) {
        this(scope, layout, uploadListener, true);
    }

    static IndexRunRecord.Builder startRun() {
        return IndexRunRecord.newBuilder().setId(UUID.randomUUID().getLeastSignificantBits());
    }

    /** Appends up to {@code maxPartCount} parts from the ascending {@code entries} to {@code run}, and returns whether entries remain. */
    @CanIgnoreReturnValue
    boolean writeParts(EntryCursor entries, long runEntryCount, int maxPartCount, IndexRunRecord.Builder run) {
        TableStorage storage = scope.storage();
        boolean isPaged = storage.getClusterFormat().allowsFeature(FormatFeature.ROW_SLOTS);
        boolean isUnique = layout.getDefinition().isUnique();
        boolean hasMoreEntries = entries.advanceEntry();
        while (hasMoreEntries && run.getPartsCount() < maxPartCount) {
            PartWriter writer = new PartWriter(
                    entries,
                    (long) MAX_FILES_PER_PART * storage.getOptions().fileRowCount(),
                    MAX_PART_BYTES,
                    isUnique || (isPaged && hasOptionalFilters)
                            ? new PartFilter.Settings(
                                    layout.countFilteredFields(),
                                    isUnique,
                                    isUnique && runEntryCount < LARGE_RUN_ENTRY_COUNT
                                            ? KEYS_PER_FILTER_BLOCK
                                            : LARGE_RUN_KEYS_PER_FILTER_BLOCK)
                            : null,
                    isPaged);
            ObjectReference object = Cancellation.callCancellably(
                    () -> storage.createObject(scope.createDataKey("index"), writer::writePart));
            uploadListener.accept(object.getKey());
            run.addParts(writer.getDescriptor().setObject(object));
            hasMoreEntries = writer.hasMoreEntries();
        }
        return hasMoreEntries;
    }
}
