package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowStream;
import java.nio.file.Path;
import java.util.List;

/** A node's bounded local cache of data files. A file that storage no longer has is error 72000. */
public interface DataFileCache {
    /** A local copy, which is not evicted until it is closed. */
    interface LocalFile extends AutoCloseable {
        Path getPath();

        @Override
        void close();
    }

    /** Returns the local copy, after a download if necessary. */
    LocalFile openFile(DataFile file);

    /** Reads {@code columns} at all positions, in order. A column that was added later yields its missing value. */
    RowStream readColumns(DataFile file, List<ColumnDefinition> columns);
}
