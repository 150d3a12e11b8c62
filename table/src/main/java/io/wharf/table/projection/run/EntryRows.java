package io.wharf.table.projection.run;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.projection.SignedRows;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Net entries, each as often as its count says. */
final class EntryRows implements RowStream {
    private static final int MAX_BATCH_ROW_COUNT = 8192;
    private static final long MAX_BATCH_BYTES = 4 << 20;

    private final EntrySource source;

    /** The batch whose repetitions are being returned. */
    private @Nullable SignedRows entries;

    private int position;
    private long repetitionCount;

    EntryRows(EntrySource source) {
        this.source = source;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (entries == null || position == Entries.countEntries(entries)) {
            entries = source.readEntries();
            if (entries == null) {
                return null;
            }
            position = 0;
            Entries.checkCounts(entries);
            if (!hasRepetitions(entries)) {
                position = Entries.countEntries(entries);
                return entries.rows();
            }
        }
        int[] rows = new int[Math.clamp(MAX_BATCH_BYTES / measureLongestRow(entries.rows()), 1, MAX_BATCH_ROW_COUNT)];
        int rowCount = 0;
        while (rowCount < rows.length && position < Entries.countEntries(entries)) {
            rows[rowCount++] = position;
            if (++repetitionCount == entries.counts()[position]) {
                position++;
                repetitionCount = 0;
            }
        }
        return entries.rows().gather(rows, rowCount);
    }

    private static long measureLongestRow(RowBatch rows) {
        long sizeBytes = 1;
        for (ColumnVector column : rows.columns()) {
            sizeBytes += column instanceof BytesVector strings
                    ? IntStream.range(0, rows.rowCount())
                            .map(strings::getLength)
                            .max()
                            .orElse(0)
                    : Long.BYTES;
        }
        return sizeBytes;
    }

    private static boolean hasRepetitions(SignedRows entries) {
        return Arrays.stream(entries.counts(), 0, Entries.countEntries(entries)).anyMatch(count -> count > 1);
    }
}
