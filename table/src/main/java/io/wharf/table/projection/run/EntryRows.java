package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.projection.SignedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some columns of net entries, each as often as its count says. */
final class EntryRows implements RowStream {
    private static final int MAX_BATCH_ROW_COUNT = 8192;

    private final EntrySource source;
    private final List<Integer> columnIndexes;

    /** The batch whose repetitions are being returned. */
    private @Nullable SignedRows entries;

    private int position;
    private long repetitionCount;

    EntryRows(EntrySource source, List<Integer> columnIndexes) {
        this.source = source;
        this.columnIndexes = columnIndexes;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (entries == null || position == Entries.countEntries(entries)) {
            entries = source.readEntries();
            if (entries == null) {
                return null;
            }
            position = 0;
            if (Entries.countEntries(entries) > 0 && !hasRepetitions(entries)) {
                position = Entries.countEntries(entries);
                return entries.rows().selectColumns(columnIndexes);
            }
        }
        int[] rows = new int[MAX_BATCH_ROW_COUNT];
        int rowCount = 0;
        while (rowCount < rows.length && position < Entries.countEntries(entries)) {
            rows[rowCount++] = position;
            if (++repetitionCount == entries.counts()[position]) {
                position++;
                repetitionCount = 0;
            }
        }
        return entries.rows().selectColumns(columnIndexes).gather(rows, rowCount);
    }

    /** Throws XX001 if a count is negative. */
    private static boolean hasRepetitions(SignedRows entries) {
        boolean hasRepetitions = false;
        for (int row = 0; row < Entries.countEntries(entries); row++) {
            long count = entries.counts()[row];
            if (count < 0) {
                throw Entries.createNegativeCountError(count);
            }
            hasRepetitions |= count > 1;
        }
        return hasRepetitions;
    }
}
