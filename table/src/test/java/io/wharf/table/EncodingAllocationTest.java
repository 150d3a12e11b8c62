package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.RowBatchEncoding;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncodingAllocationTest {
    /** A query worker with a heap of 256 MiB has no room for further copies of such a batch. */
    @Test
    void allocatesOneBufferForWideRows() {
        RowBatch rows = RowBatch.of(List.of(SqlType.TEXT), Collections.nCopies(2048, List.of("x".repeat(24_000))));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        int encodedBytes = RowBatchEncoding.encodeUncompressedRows(rows).size();
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(encodedBytes + (8L << 20));
    }
}
