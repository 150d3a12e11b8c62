package io.wharf.executor.worker;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.BatchSource;
import io.wharf.duckdb.DuckDbRelation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The relations, callbacks and files of a {@link PrintedQuery}, registered in the worker's DuckDB instance. */
final class QueryInputs implements AutoCloseable {
    private final QueryWorker worker;
    private final NodeClient node;
    private final QueryFiles files;
    private final List<Function<RowBatch, ColumnVector>> callbacks = new ArrayList<>();
    private final List<DuckDbRelation> relations = new ArrayList<>();

    QueryInputs(QueryWorker worker, NodeClient node, PrintedQuery query) {
        this.worker = worker;
        this.node = node;
        for (PrintedQuery.Callback callback : query.callbacks()) {
            worker.registerFunction(callback);
            callbacks.add(createCallback(callbacks.size(), callback.body()));
        }
        files = new QueryFiles(node, worker.getChecksumCache(), query.files());
        try {
            for (PrintedQuery.Relation relation : query.relations()) {
                relations.add(new DuckDbRelation(
                        relation.id(), relation.types(), relation.rowCount(), () -> switch (relation.source()) {
                            case PrintedQuery.MemorySegments segments -> new BatchSource(streamSegments(segments));
                            case PrintedQuery.Pages pages -> new PageSource(node, relation, pages.pageCount());
                        }));
            }
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    ColumnVector runCallback(RowBatch arguments) {
        return callbacks
                .get((int) ((LongVector) arguments.getColumn(0)).getLong(0))
                .apply(arguments);
    }

    QueryFiles getFiles() {
        return files;
    }

    @Override
    public void close() {
        files.close();
        relations.forEach(DuckDbRelation::close);
    }

    private Function<RowBatch, ColumnVector> createCallback(int callbackIndex, PrintedQuery.CallbackBody body) {
        return switch (body) {
            case PrintedQuery.JavaExpression expression ->
                new ExpressionCallback(expression, callbackIndex, node)::evaluateBatch;
            case PrintedQuery.LivenessTest test -> {
                List<ColumnVector> masks = worker.getVectorCache().loadVectors(test.masks(), node);
                yield arguments -> MaskVectors.testLiveness(masks, arguments);
            }
        };
    }

    /** Loads each segment when the scan reaches it, so that the rows need not fit in the worker's heap. */
    private RowStream streamSegments(PrintedQuery.MemorySegments source) {
        Iterator<PrintedQuery.MemoryColumns> segments = source.segments().iterator();
        return () -> segments.hasNext() ? loadSegment(segments.next(), source.hasAddressColumn()) : null;
    }

    /** The vectors may have more values than the batch has rows. {@link BatchSource} reads only those rows. */
    private RowBatch loadSegment(PrintedQuery.MemoryColumns segment, boolean hasAddressColumn) {
        List<ColumnVector> vectors = new ArrayList<>(worker.getVectorCache()
                .loadVectors(
                        Stream.concat(segment.columns().stream(), Stream.ofNullable(segment.mask()))
                                .toList(),
                        node));
        ColumnVector mask = segment.mask() == null ? null : vectors.removeLast();
        if (hasAddressColumn) {
            vectors.add(MaskVectors.createAddresses(segment.firstRowId(), segment.rowCount(), mask));
        }
        return new RowBatch(vectors, segment.rowCount());
    }
}
