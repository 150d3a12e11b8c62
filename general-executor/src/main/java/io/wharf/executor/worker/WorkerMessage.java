package io.wharf.executor.worker;

import io.wharf.common.WharfException;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.cache.BlockChecksums;
import io.wharf.table.encoding.ByteRange;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message on a connection between a node and its worker. The node sends {@link StartQuery}, then {@link FetchRows}
 * until the result ends. Each gets {@link Rows} or {@link Failure}. Meanwhile the node serves each {@link NodeRequest}, {@link ReadFile} and {@link ReadPage}.
 * Closing the connection cancels its query.
 */
public sealed interface WorkerMessage {

    record StartQuery(PrintedQuery query, boolean orderPreserved) implements WorkerMessage {}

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

    /** Requests {@link Bytes} of an input file, or its {@link Checksums} if {@code range} is null. Many may await their results. */
    record ReadFile(long readId, String path, @Nullable ByteRange range) implements WorkerMessage {}

    /** Requests a {@link Page} of a relation. Many may await their results. */
    record ReadPage(long readId, long relationId, int pageIndex) implements WorkerMessage {}

    record Page(List<byte[]> encodedBatches) implements WorkerMessage {}

    /** The {@code response} may also be a {@link Failure}. It can arrive after the end of its query. */
    record ReadResult(long readId, WorkerMessage response) implements WorkerMessage {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Bytes(byte[] content) implements WorkerMessage {}

    record Checksums(BlockChecksums checksums) implements WorkerMessage {}

    record FileHits(String path, BitSet blocks) {}

    /** Has no response. */
    record RecordHits(List<FileHits> files) implements NodeRequest {}
}
