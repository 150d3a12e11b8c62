package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.parquet.ParquetReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A cached data file in the paged layout, which stays pinned and open until it is closed. One thread uses it. */
final class PagedFile implements AutoCloseable {
    private final DataFileCache.LocalFile localFile;
    private final ParquetReader reader;

    /** A failure closes {@code localFile}. */
    PagedFile(DataFileCache.LocalFile localFile) {
        this.localFile = localFile;
        try {
            reader = new ParquetReader(localFile.getPath());
        } catch (IOException exception) {
            localFile.close();
            throw LocalObjectCache.createIoError(localFile.getPath(), exception);
        }
    }

    /** Reads {@code columns}, all of which the file has, at {@code positions}, which ascend and may repeat. */
    RowBatch readRows(List<ColumnDefinition> columns, int[] positions) {
        List<String> names = ParquetFileCache.listColumnNames(columns);
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        try {
            for (int index = 0; index < columns.size(); index++) {
                vectors.add(
                        reader.readColumn(names.get(index), columns.get(index).type(), positions));
            }
        } catch (IOException exception) {
            throw LocalObjectCache.createIoError(localFile.getPath(), exception);
        }
        return new RowBatch(vectors, positions.length);
    }

    @Override
    public void close() {
        try (localFile) {
            reader.close();
        } catch (IOException exception) {
            throw LocalObjectCache.createIoError(localFile.getPath(), exception);
        }
    }
}
