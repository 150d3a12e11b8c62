package io.wharf.executor.worker;

import com.google.protobuf.UnsafeByteOperations;
import io.wharf.duckdb.BatchSource;
import io.wharf.duckdb.ChunkSource;
import io.wharf.duckdb.OutputChunk;
import io.wharf.table.encoding.RowBatchEncoding;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One scan of {@link PrintedQuery.Pages}. DuckDB's threads request and decode pages in parallel, each when it needs rows. Thread-safe. */
final class PageSource implements ChunkSource {
    private final NodeClient node;
    private final PrintedQuery.Relation relation;
    private final int pageCount;
    private final AtomicInteger nextPageIndex = new AtomicInteger();

    /** A thread that adds a page here calls {@link #fillChunk} again, so none is left unread. */
    private final Queue<BatchSource> openPages = new ConcurrentLinkedQueue<>();

    PageSource(NodeClient node, PrintedQuery.Relation relation, int pageCount) {
        this.node = node;
        this.relation = relation;
        this.pageCount = pageCount;
    }

    @Override
    public boolean fillChunk(OutputChunk chunk) {
        for (BatchSource page = takePage(); page != null; page = takePage()) {
            if (page.fillChunk(chunk)) {
                openPages.add(page);
                return true;
            }
        }
        return false;
    }

    private @Nullable BatchSource takePage() {
        BatchSource page = openPages.poll();
        if (page != null) {
            return page;
        }
        int pageIndex = nextPageIndex.getAndIncrement();
        if (pageIndex >= pageCount) {
            return null;
        }
        Iterator<byte[]> batches =
                node.readPage(relation.id(), pageIndex).encodedBatches().iterator();
        return new BatchSource(() -> batches.hasNext()
                ? RowBatchEncoding.decodeRows(UnsafeByteOperations.unsafeWrap(batches.next()), relation.types())
                : null);
    }
}
