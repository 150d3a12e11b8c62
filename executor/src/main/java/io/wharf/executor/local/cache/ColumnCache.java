package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.MemoryRows;
import io.wharf.table.SegmentData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * A node's decoded columns, zone maps and equality indexes, built on first use. Those of files share a heap budget and
 * are evicted file by file, least recently used first. Those of a tail buffer live as long as the buffer.
 */
public final class ColumnCache {
    /** A file that was used this recently is not evicted for another: a working set beyond the budget must not thrash. */
    private static final long PROTECTION_SECONDS = 10;
    /** Frees the files that a rewrite has replaced, and those of tables that nobody reads. */
    private static final long EXPIRY_SECONDS = 1800;

    private final DataFileCache files;
    private final long capacityBytes;
    private final Executor workers;
    private final Map<String, SegmentStructures> fileStructures = new ConcurrentHashMap<>();
    private final Cache<Object, SegmentStructures> bufferStructures =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
    private final Cache<Long, TableCache> tables = Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofSeconds(EXPIRY_SECONDS))
            .executor(Runnable::run)
            .build();

    /** {@code workers} loads columns ahead of the queries that need them. */
    public ColumnCache(DataFileCache files, long capacityBytes, Executor workers) {
        this.files = files;
        this.capacityBytes = capacityBytes;
        this.workers = workers;
    }

    public TableCache getTable(long tableId) {
        return tables.get(tableId, _ -> new TableCache(this));
    }

    static long getClockSeconds() {
        return TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
    }

    Executor getWorkers() {
        return workers;
    }

    SegmentStructures getStructures(SegmentData data, long clockSeconds) {
        if (data instanceof MemoryRows rows) {
            return bufferStructures.get(rows.getBufferIdentity(), _ -> new SegmentStructures());
        }
        String objectKey = ((DataFile) data).getObjectKey();
        SegmentStructures structures = fileStructures.get(objectKey);
        if (structures == null) {
            structures = fileStructures.computeIfAbsent(objectKey, _ -> new SegmentStructures());
        }
        if (structures.lastUseSeconds != clockSeconds) {
            structures.lastUseSeconds = clockSeconds;
        }
        return structures;
    }

    StoredColumn loadColumn(DataFile file, ColumnDefinition column) {
        VectorBuilder builder = new VectorBuilder(column.type(), file.getRowCount());
        try (RowStream stream = files.readColumns(file, List.of(column))) {
            for (RowBatch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
                builder.appendRange(batch.getColumn(0), 0, batch.rowCount());
            }
        }
        return StoredColumn.compressVector(builder.build());
    }

    /** Returns whether {@code sizeBytes} fit beside the structures that are in use. */
    boolean hasRoom(long sizeBytes) {
        long protectedSince = getClockSeconds() - PROTECTION_SECONDS;
        long protectedBytes = 0;
        for (SegmentStructures structures : fileStructures.values()) {
            protectedBytes += structures.lastUseSeconds >= protectedSince ? structures.getSizeBytes() : 0;
        }
        return protectedBytes + sizeBytes <= capacityBytes;
    }

    /** Enforces the budget and the expiry, after a structure was added. */
    void evictFiles() {
        record Usage(String objectKey, long lastUseSeconds, long sizeBytes) {}
        List<Usage> usages = new ArrayList<>();
        fileStructures.forEach(
                (key, structures) -> usages.add(new Usage(key, structures.lastUseSeconds, structures.getSizeBytes())));
        usages.sort(Comparator.comparingLong(Usage::lastUseSeconds).reversed());
        long expiredBefore = getClockSeconds() - EXPIRY_SECONDS;
        long retainedBytes = 0;
        for (Usage usage : usages) {
            retainedBytes += usage.sizeBytes();
            if (retainedBytes > capacityBytes || usage.lastUseSeconds() < expiredBefore) {
                fileStructures.remove(usage.objectKey());
            }
        }
    }
}
