package io.wharf.executor;

import com.google.protobuf.ByteString;
import java.util.List;

/** The rows of an input relation that need not fit in memory. A scan reads the pages concurrently, in any order. Thread-safe. */
public interface PagedRows {
    long getRowCount();

    int getPageCount();

    /** Returns any number of batches, in {@link io.wharf.table.encoding.RowBatchEncoding}. It may block. */
    List<ByteString> readPage(int pageIndex);
}
