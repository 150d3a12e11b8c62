package io.wharf.store.simulation;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore.Range;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.DiskUsage;
import io.wharf.store.protocol.Records;
import io.wharf.store.replica.BlobStore;
import io.wharf.store.replica.CorruptRecordException;
import io.wharf.store.replica.RowStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node's durable state in memory. Every blob of the simulation is a single chunk that is read whole. */
final class SimulatedDisk implements RowStore, BlobStore {
    private final NavigableMap<ByteString, ByteString> rows = new TreeMap<>(Records.KEY_ORDER);
    private final Map<ByteString, ByteString> blobs = new TreeMap<>(Records.KEY_ORDER);
    private final NavigableSet<ByteString> unreadableKeys = new TreeSet<>(Records.KEY_ORDER);
    private Optional<SimulatedDisk> preservedDisk = Optional.empty();
    private int preservationCount;
    private boolean full;
    private long freeBytes = Long.MAX_VALUE;
    private long capacityBytes = Long.MAX_VALUE;
    private boolean admitsCompletions = true;

    SimulatedDisk copyBlobs() {
        SimulatedDisk copy = new SimulatedDisk();
        copy.blobs.putAll(blobs);
        return copy;
    }

    SimulatedDisk copyDisk() {
        SimulatedDisk copy = copyBlobs();
        copy.rows.putAll(rows);
        copy.unreadableKeys.addAll(unreadableKeys);
        return copy;
    }

    /** Makes about half of the rows with the letter {@code rowKind} fail their checksums. */
    void corruptRows(char rowKind, Random random) {
        rows.keySet().stream()
                .filter(key -> key.byteAt(0) == rowKind && random.nextBoolean())
                .forEach(unreadableKeys::add);
    }

    void corruptAllContent() {
        rows.keySet().stream().filter(key -> key.byteAt(0) == CONTENT_ROW_KIND).forEach(unreadableKeys::add);
    }

    /** Removes all records but keeps the states and digests, as the loss of an older write-ahead log can. */
    void removeRecordRows() {
        rows.keySet().removeIf(key -> "BCLPRT".indexOf(key.byteAt(0)) >= 0);
    }

    void removeRandomBlobs(Random random) {
        blobs.keySet().removeIf(_ -> random.nextInt(4) > 0);
    }

    void setFull(boolean full) {
        this.full = full;
        admitsCompletions |= !full;
    }

    /** Makes the disk full once its content has grown by {@code sizeBytes}. */
    void limitGrowth(long sizeBytes) {
        capacityBytes = getContentBytes() + sizeBytes;
    }

    /** Returns the size of the blobs and the inline content. */
    long getContentBytes() {
        return Stream.concat(
                        blobs.values().stream(),
                        Maps.filterKeys(rows, key -> key.byteAt(0) == CONTENT_ROW_KIND).values().stream())
                .mapToLong(ByteString::size)
                .sum();
    }

    private long getUnusedBytes() {
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - getContentBytes());
    }

    /** Changes only what {@link #measureDiskUsage} reports. */
    void setFreeBytes(long freeBytes) {
        this.freeBytes = freeBytes;
    }

    @Override
    public DiskUsage measureDiskUsage() {
        return DiskUsage.newBuilder()
                .setBlobBytes(
                        blobs.values().stream().mapToLong(ByteString::size).sum())
                .setFreeBytes(full ? 0 : Math.min(freeBytes, getUnusedBytes()))
                .build();
    }

    /** Lasts until the disk has space again. */
    void exhaustCompletionBudget() {
        admitsCompletions = false;
    }

    /** Returns the letter of each row, in order. */
    String listRowKinds() {
        return rows.keySet().stream()
                .map(key -> key.substring(0, 1).toStringUtf8())
                .collect(Collectors.joining());
    }

    @Override
    public ByteString getRow(ByteString key) {
        if (unreadableKeys.contains(key)) {
            throw new CorruptRecordException("checksum mismatch", null);
        }
        return rows.get(key);
    }

    @Override
    public void scanRows(ByteString prefix, ByteString firstKey, BiPredicate<ByteString, ByteString> visitor) {
        for (Map.Entry<ByteString, ByteString> row : rows.tailMap(firstKey).entrySet()) {
            if (!row.getKey().startsWith(prefix) || !visitor.test(row.getKey(), getRow(row.getKey()))) {
                return;
            }
        }
    }

    @Override
    public void writeRows(Map<ByteString, Optional<ByteString>> changes) {
        changes.forEach(
                (key, value) -> rows.compute(ByteString.copyFrom(key.toByteArray()), (_, _) -> value.orElse(null)));
    }

    @Override
    public void preserveDisk() {
        preservedDisk = Optional.of(copyDisk());
        preservationCount++;
    }

    int getPreservationCount() {
        return preservationCount;
    }

    /** Returns the content at the last call of {@link #preserveDisk}. */
    Optional<SimulatedDisk> findPreservedDisk() {
        return preservedDisk;
    }

    @Override
    public boolean hasReservedSpace() {
        return hasSpace();
    }

    @Override
    public boolean hasSpaceForBallots() {
        return true;
    }

    @Override
    public boolean tryAdmitCompletion(long sizeBytes) {
        return admitsCompletions;
    }

    @Override
    public boolean hasSpace() {
        return !full && getUnusedBytes() > 0;
    }

    @Override
    public boolean hasBlob(ByteString blobId) {
        return blobs.containsKey(blobId);
    }

    /** A simulated blob is either intact or missing. */
    @Override
    public boolean needsVerification(ByteString blobId) {
        return false;
    }

    @Override
    public void markVerified(ByteString blobId) {}

    @Override
    public boolean writeChunk(BlobBlocks chunk) {
        blobs.put(chunk.getBlobId(), chunk.getData());
        return true;
    }

    @Override
    public ByteString readBlocks(BlobBlocks blocks) {
        return blobs.get(blocks.getBlobId());
    }

    @Override
    public List<ByteString> readUnverifiedRanges(ByteString blobId, List<Range> ranges) {
        throw new UnsupportedOperationException("simulated clients read with a quorum");
    }

    @Override
    public void removeBlob(ByteString blobId) {
        blobs.remove(blobId);
    }
}
