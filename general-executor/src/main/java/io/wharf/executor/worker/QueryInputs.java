package io.wharf.executor.worker;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.BatchSource;
import io.wharf.duckdb.ChunkSource;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbRelation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The relations and callbacks of a {@link PrintedQuery}, registered in the worker's DuckDB instance. */
final class QueryInputs implements AutoCloseable {
    private final QueryWorker worker;
    private final NodeClient node;
    private final ScanVerifier verifier;
    private final List<Function<RowBatch, ColumnVector>> callbacks = new ArrayList<>();
    private final List<DuckDbRelation> relations = new ArrayList<>();

    QueryInputs(QueryWorker worker, NodeClient node, PrintedQuery query, ScanVerifier verifier) {
        this.verifier = verifier;
        this.worker = worker;
        this.node = node;
        for (PrintedQuery.Callback callback : query.callbacks()) {
            worker.registerFunction(callback);
            callbacks.add(createCallback(callbacks.size(), callback.body()));
        }
        try {
            for (PrintedQuery.Relation relation : query.relations()) {
                relations.add(new DuckDbRelation(
                        relation.id(), relation.types(), relation.rowCount(), loadRelation(relation)));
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

    @Override
    public void close() {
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

    private Supplier<ChunkSource> loadRelation(PrintedQuery.Relation relation) {
        return switch (relation.source()) {
            case PrintedQuery.MemorySegments source -> () -> new BatchSource(streamSegments(source));
            case PrintedQuery.StreamedFiles files ->
                () -> new StreamedScan(
                        node,
                        relation.id(),
                        files.fileCount(),
                        query -> verifier.startStreamedFile(query.files().getFirst(), () -> startFileQuery(query)));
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

    /** The query of a file has no relation, so its inputs need no closing. */
    private ChunkSource startFileQuery(PrintedQuery query) {
        QueryWorker fileReader = worker.getFileReader();
        DuckDbConnection connection = fileReader.getInstance().connect();
        try {
            connection.setFunctionContext(new QueryInputs(fileReader, node, query, verifier));
            return connection.queryChunks(query.sql(), query.types());
        } catch (RuntimeException failure) {
            connection.close();
            throw failure;
        }
    }
}
