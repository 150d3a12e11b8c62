package io.wharf.table.state;

import io.wharf.data.RelationDefinition;
import io.wharf.table.Segment;
import java.util.HashMap;
import java.util.Map;

/** Finds the in-memory rows that only an old snapshot keeps on the heap. */
public final class FlushedRows {
    private FlushedRows() {}

    /** Returns the heap size of each buffer of rows that {@code older} references and {@code newer} does not, by its identity. */
    public static Map<Object, Long> measureBuffers(DatabaseState older, DatabaseState newer) {
        Map<Object, Long> bytesByBuffer = new HashMap<>();
        for (RelationDefinition relation : older.getCatalog().getRelations()) {
            if (older.getTailBytes(relation.id()) == 0) {
                continue;
            }
            for (Segment segment : older.getTable(relation.id()).getTail()) {
                MemoryChunk chunk = (MemoryChunk) segment.data();
                bytesByBuffer.put(chunk.getBufferIdentity(), chunk.measureHeapBytes());
            }
            if (newer.getTailBytes(relation.id()) > 0) {
                newer.getTable(relation.id())
                        .getTail()
                        .forEach(segment -> bytesByBuffer.remove(((MemoryChunk) segment.data()).getBufferIdentity()));
            }
        }
        return bytesByBuffer;
    }
}
