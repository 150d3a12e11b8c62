package io.wharf.table.state;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.wharf.table.deletes.SparseBitmap;

/** The recent positions of a decoded deletion mask. A process has one instance for each content, which the clones of a table thus share. */
public final class SharedPages {
    private static final Interner<SharedPages> INSTANCES = Interners.newWeakInterner();

    final SparseBitmap positions;
    public final long heapBytes;
    private final int hash;

    private SharedPages(SparseBitmap positions) {
        this.positions = positions;
        heapBytes = positions.getHeapBytes();
        hash = positions.hashCode();
    }

    static SharedPages internPages(SparseBitmap positions) {
        return INSTANCES.intern(new SharedPages(positions));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SharedPages shared && hash == shared.hash && positions.equals(shared.positions);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
