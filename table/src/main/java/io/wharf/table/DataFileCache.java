package io.wharf.table;

import io.wharf.common.admission.ReadAdmission;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's bounded local cache of data files. A file that storage no longer has is error 72000. */
public interface DataFileCache {
    /** A local copy, which is not evicted until it is closed. */
    interface LocalFile extends AutoCloseable {
        Path getPath();

        @Override
        void close();
    }

    /** Room for some files, which are not evicted once they are loaded, until this is closed. */
    interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    /**
     * Reserves room for {@code files}, without downloading them. Returns null if that would raise the size of all reserved
     * and open files above {@code maxCapacityFraction} of the cache, or if too many bytes are waiting for their download.
     */
    @Nullable
    Reservation tryReserveFiles(List<DataFile> files, double maxCapacityFraction);

    boolean isCached(DataFile file);

    long getCapacityBytes();

    /** Returns the admission for lookups of uncached rows. Searches of uncached key indexes share it. */
    ReadAdmission getLookupAdmission();

    /** Evicts files if the disk is nearly full. */
    void releaseDiskSpace();

    /** Makes {@link #openFile} verify each file once more, and download it again if it is damaged. */
    void requireVerification();

    /** Returns the local copy, after a download if necessary. */
    LocalFile openFile(DataFile file);

    /** Downloads {@code file} if it fits, and reading {@code readBytes} of it by range would cost as much. Returns whether it is cached. */
    boolean tryDownloadFile(DataFile file, long readBytes);

    /** Reads {@code columns} at all positions, in order. A column that was added later yields its missing value. */
    RowStream readColumns(DataFile file, List<ColumnDefinition> columns);

    /** Like {@link #readColumns} for one column. If the file is not cached, it may fetch only that column, and does so now. */
    ColumnSource openColumn(DataFile file, ColumnDefinition column);

    /** Like {@link #readColumns}, for only the rows at {@code positions}, which ascend and may repeat. */
    RowBatch readRows(DataFile file, List<ColumnDefinition> columns, int[] positions);
}
