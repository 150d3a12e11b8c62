package io.wharf.executor.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.duckdb.VirtualFile;
import io.wharf.table.cache.BlockChecksums;
import io.wharf.table.cache.ScannedFile;
import io.wharf.table.encoding.ByteRange;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The data files of one query, as DuckDB reads them: cached blocks come from the node's disk, and the others from the node. */
final class QueryFiles implements AutoCloseable {
    private final NodeClient node;
    private final Cache<ScannedFile, BlockChecksums> checksumCache;
    private final List<VirtualFile> virtualFiles;
    private final Map<String, BitSet> hitsByPath = new ConcurrentHashMap<>();

    /** Fails when the query ends, since DuckDB's threads may still be reading ahead. */
    private final CompletableFuture<WorkerMessage> queryEnd = new CompletableFuture<>();

    QueryFiles(NodeClient node, Cache<ScannedFile, BlockChecksums> checksumCache, List<PrintedQuery.InputFile> files) {
        this.node = node;
        this.checksumCache = checksumCache;
        virtualFiles = files.stream()
                .map(file -> new VirtualFile(
                        file.path(), file.source().sizeBytes(), (offset, target) -> readBytes(file, offset, target)))
                .toList();
    }

    static Cache<ScannedFile, BlockChecksums> createChecksumCache(long capacityBytes) {
        return Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .weigher((ScannedFile file, BlockChecksums checksums) ->
                        2 * file.cachePath().length() + checksums.estimateHeapBytes())
                .executor(Runnable::run)
                .build();
    }

    /** Tells the node which cached blocks were read since the last call. */
    void reportHits() {
        List<WorkerMessage.FileHits> hits = List.copyOf(hitsByPath.keySet()).stream()
                .map(path -> new WorkerMessage.FileHits(path, Objects.requireNonNull(hitsByPath.remove(path))))
                .toList();
        if (!hits.isEmpty()) {
            node.sendMessage(new WorkerMessage.RecordHits(hits));
        }
    }

    @Override
    public void close() {
        virtualFiles.forEach(VirtualFile::close);
        queryEnd.cancel(false);
        reportHits();
    }

    private void readBytes(PrintedQuery.InputFile file, long offset, ByteBuffer target) {
        BitSet hits = file.source()
                .readBytes(
                        loadChecksums(file),
                        offset,
                        target,
                        range -> ((WorkerMessage.Bytes) readFromNode(file, range)).content());
        hitsByPath.merge(file.path(), hits, (allHits, newHits) -> {
            allHits.or(newHits);
            return allHits;
        });
    }

    private BlockChecksums loadChecksums(PrintedQuery.InputFile file) {
        BlockChecksums checksums = checksumCache.getIfPresent(file.source());
        if (checksums == null) {
            checksums = ((WorkerMessage.Checksums) readFromNode(file, null)).checksums();
            checksumCache.put(file.source(), checksums);
        }
        return checksums;
    }

    private Object readFromNode(PrintedQuery.InputFile file, @Nullable ByteRange range) {
        CompletableFuture<WorkerMessage> read = node.startRead(file.path(), range);
        try {
            Object response = CompletableFuture.anyOf(read, queryEnd).join();
            if (response instanceof WorkerMessage.Failure failure) {
                throw failure.error();
            }
            return response;
        } finally {
            read.cancel(false);
        }
    }
}
