package io.wharf.executor.general;

import com.google.protobuf.ByteString;
import io.wharf.common.AllocationBudget;
import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbRelation;
import io.wharf.executor.PagedRows;
import io.wharf.executor.printer.JavaCall;
import io.wharf.executor.worker.PrintedQuery;
import io.wharf.executor.worker.WorkerConnection;
import io.wharf.executor.worker.WorkerMessage;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expressions;
import io.wharf.table.DataFileCache;
import io.wharf.table.Segment;
import io.wharf.table.partial.SegmentWindows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the relations, callbacks and files that one query refers to while it is printed, and serves them to the worker. */
final class QueryResources implements WorkerConnection.RequestHandler, AutoCloseable {
    private final Lane lane;
    private final SharedVectors vectors = new SharedVectors();
    private final QueryScans scans;
    private final BooleanSupplier admitFetch;
    private final List<PrintedQuery.Relation> relations = new ArrayList<>();
    private final List<PrintedQuery.Callback> callbacks = new ArrayList<>();
    private final Map<Integer, Function<RowBatch, ColumnVector>> evaluatorsByCallbackIndex = new HashMap<>();
    private final Map<Long, PagedRows> pagedRowsByRelationId = new ConcurrentHashMap<>();
    private final List<SegmentWindows> windows = new ArrayList<>();
    private volatile boolean closed;
    private volatile boolean hasSideEffects;
    private boolean onlySleeps;

    /** {@code admitFetch} decides on each miss before the first side effect. If it returns false, the query fails. */
    QueryResources(Lane lane, DataFileCache fileCache, BooleanSupplier admitFetch) {
        this.admitFetch = admitFetch;
        this.lane = lane;
        this.scans = new QueryScans(fileCache);
    }

    /** Returns a FROM item with the columns c0, c1 and so on. */
    String addRelation(List<SqlType> types, List<RowBatch> batches) {
        return addSource(
                types,
                batches.stream().mapToLong(RowBatch::rowCount).sum(),
                new PrintedQuery.MemorySegments(
                        batches.stream().map(vectors::shareBatch).toList(), false));
    }

    /** Returns a FROM item with {@code columns} of the in-memory {@code segments}. A further entry of {@code types} is the address. */
    String addMemorySegments(List<SqlType> types, List<Segment> segments, List<ColumnDefinition> columns) {
        return addSource(
                types,
                countRows(segments),
                new PrintedQuery.MemorySegments(
                        segments.stream()
                                .map(segment -> vectors.shareColumns(segment, columns))
                                .toList(),
                        types.size() > columns.size()));
    }

    /** As {@link #addRelation}, for rows that the worker requests page by page. */
    String addPagedRelation(List<SqlType> types, PagedRows rows) {
        String sql = addSource(types, rows.getRowCount(), new PrintedQuery.Pages(rows.getPageCount()));
        pagedRowsByRelationId.put(relations.getLast().id(), rows);
        return sql;
    }

    /** See {@link SegmentWindows#getSegments}. */
    List<Segment> splitPartialSegments(List<Segment> segments, List<ColumnDefinition> columns) {
        windows.add(new SegmentWindows(segments, columns));
        return windows.getLast().getSegments();
    }

    /** Returns the SQL that evaluates {@code call} on {@code arguments}. */
    String addJavaCall(JavaCall call, List<String> arguments, SessionContext session, Cancellation cancellation) {
        boolean isVolatile = Expressions.getVolatility(call.body()) == Volatility.VOLATILE;
        evaluatorsByCallbackIndex.put(callbacks.size(), rows -> {
            if (isVolatile) {
                hasSideEffects = true;
            }
            return CancellationPoints.runCancellable(
                    cancellation::throwIfCancelled,
                    () -> AllocationBudget.NODE.runWithinBudget(
                            () -> call.evaluateBatch(rows, PrintedQuery.FIRST_ARGUMENT_INDEX, session)));
        });
        return addCallback(
                new PrintedQuery.Signature(call.argumentTypes(), call.body().type(), isVolatile),
                new PrintedQuery.JavaExpression(call, session.getTimeZone().getId()),
                arguments);
    }

    /** Returns whether the query has run a volatile function that needs the session, such as an identity generator. */
    boolean hasSideEffects() {
        return hasSideEffects;
    }

    /** Returns the SQL that tests whether the row at {@code positionSql} of the entry {@code fileIndexSql} of {@code files} is live. */
    String addLivenessTest(List<Segment> files, String fileIndexSql, String positionSql) {
        return addCallback(
                new PrintedQuery.Signature(List.of(SqlType.BIGINT, SqlType.BIGINT), SqlType.BOOLEAN, false),
                new PrintedQuery.LivenessTest(
                        files.stream().map(vectors::shareMask).toList()),
                List.of(fileIndexSql, positionSql));
    }

    /** Exempts the query from a share of the CPU time that the worker spends on others. */
    void markAsSleeping() {
        onlySleeps = true;
    }

    boolean onlySleeps() {
        return onlySleeps;
    }

    QueryScans getScans() {
        return scans;
    }

    PrintedQuery createQuery(String sql, List<SqlType> types) {
        return new PrintedQuery(sql, types, relations, callbacks, scans.describeFiles());
    }

    @Override
    public synchronized @Nullable WorkerMessage handleRequest(WorkerMessage.NodeRequest request) {
        requireOpen();
        return switch (request) {
            case WorkerMessage.ReadVectors read ->
                new WorkerMessage.Vectors(CancellationPoints.runCancellable(
                        this::requireOpen,
                        () -> read.suffixes().stream().map(vectors::readSuffix).toList()));
            case WorkerMessage.EvaluateCall call -> evaluateCall(call);
            case WorkerMessage.RecordHits hits -> {
                hits.files().forEach(scans::recordHits);
                yield null;
            }
        };
    }

    @Override
    public CompletableFuture<WorkerMessage> startRead(WorkerMessage.ReadFile request) {
        if (!hasSideEffects && scans.needsFetch(request) && !admitFetch.getAsBoolean()) {
            return CompletableFuture.completedFuture(new WorkerMessage.Failure(
                    new WharfException(SqlState.QUERY_CANCELED, "the query was not admitted to fetch blocks"), false));
        }
        return scans.startRead(request);
    }

    @Override
    public CompletableFuture<WorkerMessage> startPageRead(WorkerMessage.ReadPage request) {
        return CompletableFuture.<WorkerMessage>supplyAsync(
                        () -> new WorkerMessage.Page(
                                Objects.requireNonNull(pagedRowsByRelationId.get(request.relationId()))
                                        .readPage(request.pageIndex())
                                        .stream()
                                        .map(ByteString::toByteArray)
                                        .toList()),
                        Thread::startVirtualThread)
                .exceptionally(failure -> new WorkerMessage.Failure(QueryScans.convertFailure(failure), false));
    }

    @Override
    public void close() {
        // A request that reads the bases of partial rows ends at the flag, and releases the monitor.
        closed = true;
        synchronized (this) {
            scans.close();
            windows.forEach(SegmentWindows::close);
        }
    }

    private void requireOpen() {
        if (closed) {
            throw new WharfException(SqlState.QUERY_CANCELED, "the query is closed");
        }
    }

    private String addSource(List<SqlType> types, long rowCount, PrintedQuery.RelationSource source) {
        long relationId = DuckDbRelation.allocateId();
        relations.add(new PrintedQuery.Relation(relationId, types, rowCount, source));
        return DuckDbRelation.formatSql(relationId);
    }

    private String addCallback(
            PrintedQuery.Signature signature, PrintedQuery.CallbackBody body, List<String> arguments) {
        String functionName = lane.getCallbackName(signature);
        callbacks.add(new PrintedQuery.Callback(functionName, signature, body));
        return functionName
                + Stream.concat(Stream.of(Integer.toString(callbacks.size() - 1)), arguments.stream())
                        .collect(Collectors.joining(", ", "(", ")"));
    }

    /** An error goes through DuckDB, which discards those of constant folding. */
    private WorkerMessage evaluateCall(WorkerMessage.EvaluateCall call) {
        try {
            return new WorkerMessage.Vectors(
                    List.of(Objects.requireNonNull(evaluatorsByCallbackIndex.get(call.callbackIndex()))
                            .apply(call.arguments())));
        } catch (WharfException error) {
            return new WorkerMessage.Failure(error, false);
        }
    }

    private static long countRows(List<Segment> segments) {
        return segments.stream()
                .mapToLong(segment -> segment.data().getRowCount())
                .sum();
    }
}
