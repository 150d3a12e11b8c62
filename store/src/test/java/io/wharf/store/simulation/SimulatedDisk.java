package io.wharf.store.simulation;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.protocol.Records;
import io.wharf.store.replica.BlobStore;
import io.wharf.store.replica.RowStore;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** A node's durable state in memory. Every blob of the simulation is a single chunk that is read whole. */
final class SimulatedDisk implements RowStore, BlobStore {
    private final NavigableMap<ByteString, ByteString> rows = new TreeMap<>(Records.KEY_ORDER);
    private final Map<ByteString, ByteString> blobs = new HashMap<>();
    private boolean full;

    SimulatedDisk copyDisk() {
        SimulatedDisk copy = new SimulatedDisk();
        copy.rows.putAll(rows);
        copy.blobs.putAll(blobs);
        return copy;
    }

    void setFull(boolean full) {
        this.full = full;
    }

    /** Returns the letter of each row, in order. */
    String listRowKinds() {
        return rows.keySet().stream()
                .map(key -> key.substring(0, 1).toStringUtf8())
                .collect(Collectors.joining());
    }

    @Override
    public ByteString getRow(ByteString key) {
        return rows.get(key);
    }

    @Override
    public void scanRows(ByteString prefix, ByteString firstKey, BiPredicate<ByteString, ByteString> visitor) {
        for (Map.Entry<ByteString, ByteString> row : rows.tailMap(firstKey).entrySet()) {
            if (!row.getKey().startsWith(prefix) || !visitor.test(row.getKey(), row.getValue())) {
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
    public boolean hasReservedSpace() {
        return hasSpace();
    }

    @Override
    public boolean hasSpace() {
        return !full;
    }

    @Override
    public boolean hasBlob(ByteString blobId) {
        return blobs.containsKey(blobId);
    }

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
    public void removeBlob(ByteString blobId) {
        blobs.remove(blobId);
    }
}
