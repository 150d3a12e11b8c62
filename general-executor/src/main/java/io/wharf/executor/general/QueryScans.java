package io.wharf.executor.general;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.duckdb.VirtualFile;
import io.wharf.executor.worker.PrintedQuery;
import io.wharf.executor.worker.WorkerMessage;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.cache.FileScan;
import io.wharf.table.encoding.ByteRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The scans of data files in one query, whose misses the node serves. Thread-safe. */
final class QueryScans implements AutoCloseable {
    private record ScanFile(FileScan scan, int index) {}

    private final DataFileCache cache;
    private final Map<String, ScanFile> filesByPath = new ConcurrentHashMap<>();

    QueryScans(DataFileCache cache) {
        this.cache = cache;
    }

    /** Returns the paths at which DuckDB finds {@code files}. It should read them in that order. */
    List<String> addScan(List<DataFile> files, List<ColumnDefinition> columns) {
        FileScan scan = cache.openScan(files, columns);
        List<String> paths =
                Stream.generate(VirtualFile::allocatePath).limit(files.size()).toList();
        for (int index = 0; index < files.size(); index++) {
            filesByPath.put(paths.get(index), new ScanFile(scan, index));
        }
        return paths;
    }

    List<PrintedQuery.InputFile> describeFiles() {
        return filesByPath.entrySet().stream()
                .map(entry -> new PrintedQuery.InputFile(
                        entry.getKey(), entry.getValue().scan.describeFile(entry.getValue().index)))
                .toList();
    }

    boolean needsFetch(WorkerMessage.ReadFile request) {
        ScanFile file = filesByPath.get(request.path());
        return file != null && file.scan.needsFetch(file.index, request.range());
    }

    /** The result is the response, and never fails. */
    CompletableFuture<WorkerMessage> startRead(WorkerMessage.ReadFile request) {
        ScanFile file = filesByPath.get(request.path());
        ByteRange range = request.range();
        CompletableFuture<WorkerMessage> response;
        if (file == null) {
            response = CompletableFuture.failedFuture(
                    new WharfException(SqlState.QUERY_CANCELED, "the query of file " + request.path() + " has ended"));
        } else if (range == null) {
            response = file.scan.loadChecksums(file.index).thenApply(WorkerMessage.Checksums::new);
        } else {
            response = file.scan.readMissingRange(file.index, range).thenApply(WorkerMessage.Bytes::new);
        }
        return response.exceptionally(failure -> new WorkerMessage.Failure(convertFailure(failure), false));
    }

    void recordHits(WorkerMessage.FileHits hits) {
        ScanFile file = Objects.requireNonNull(filesByPath.get(hits.path()));
        file.scan.recordHits(file.index, hits.blocks());
    }

    @Override
    public void close() {
        filesByPath.values().forEach(file -> file.scan.close());
    }

    /** Omits the cause, whose class the worker may refuse to deserialize. */
    static WharfException convertFailure(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return convertFailure(failure.getCause());
        }
        if (!(failure instanceof WharfException error)) {
            return new WharfException(SqlState.INTERNAL_ERROR, "the read of a query input failed: " + failure);
        }
        WharfException copy = new WharfException(error.getSqlState(), String.valueOf(error.getMessage()));
        return error.getDetail() == null ? copy : copy.withDetail(error.getDetail());
    }
}
