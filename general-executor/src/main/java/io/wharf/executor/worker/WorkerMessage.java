package io.wharf.executor.worker;

import io.wharf.common.WharfException;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message on a connection between a node and its worker. The node sends {@link StartQuery}, then {@link FetchRows}
 * until the result ends. Each gets {@link Rows} or {@link Failure}. Meanwhile the node serves {@link NodeRequest}s.
 * Closing the connection cancels its query.
 */
public sealed interface WorkerMessage {
    /** With {@code isRerun}, an earlier run has lost its worker. */
    record StartQuery(PrintedQuery query, boolean orderPreserved, boolean isRerun) implements WorkerMessage {}

    record FetchRows() implements WorkerMessage {}

    /** With {@code isLast}, the query has ended, so that the connection accepts another one */
    record Rows(List<RowBatch> batches, boolean isLast) implements WorkerMessage {}

    /** With {@code isInvalidated}, the DuckDB instance now refuses every query */
    record Failure(WharfException error, boolean isInvalidated) implements WorkerMessage {}

    /** A request from the worker. At most one of a connection awaits its response at a time. */
    sealed interface NodeRequest extends WorkerMessage {}

    /** The values of the {@link PrintedQuery.VectorReference} with {@code key}, from {@code startIndex}. */
    record VectorSuffix(PrintedQuery.VectorKey key, int startIndex) {}

    /** The response is {@link Vectors}. */
    record ReadVectors(List<VectorSuffix> suffixes) implements NodeRequest {}

    /** Evaluates a callback that uses the session. The response is {@link Vectors} or {@link Failure}. */
    record EvaluateCall(int callbackIndex, RowBatch arguments) implements NodeRequest {}

    record Vectors(List<ColumnVector> vectors) implements WorkerMessage {}

    /** Requests a downloaded file for one pass over a streamed relation. The response is {@link NextFile}. */
    record TakeFile(long relationId, long passId) implements NodeRequest {}

    /** The {@code query} yields the live rows of the file. It is null if no download is complete */
    record NextFile(int fileIndex, @Nullable PrintedQuery query) implements WorkerMessage {}

    /** Has no response. */
    record ReleaseFile(long passId, int fileIndex) implements NodeRequest {}

    /** Has no response. */
    record EndPass(long passId) implements NodeRequest {}
}
