package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Ascending positions of rows whose {@code created_at} ascends too, so that a time window is a range of indexes. Thread-safe. */
abstract class RowSequence {
    /** The number of indexes in the smallest block of a sequence that holds few of a batch's rows. */
    static final int SPARSE_LEAF_SIZE = 64;

    private final int leafSize;
    private final Map<String, BlockTree> treesByShape = new ConcurrentHashMap<>();

    RowSequence(int leafSize) {
        this.leafSize = leafSize;
    }

    int getLeafSize() {
        return leafSize;
    }

    /** Returns the position at {@code index}, or a negative value if that index has no row. */
    abstract int getPosition(int index);

    /** Returns the lowest index that follows all rows before {@code position}. */
    abstract int findIndex(int position);

    /** Returns the lowest index whose row has not been dropped. */
    int getFirstIndex() {
        return 0;
    }

    /** Selects the rows at positions {@code start} to {@code end - 1}, in blocks that are summarized for {@code shape}. */
    Selection selectBlocks(Dataset dataset, Shape shape, int start, int end) {
        int startIndex = findIndex(start);
        int endIndex = findIndex(end);
        if (endIndex - startIndex < 2 * leafSize) {
            return visitor -> visitRows(startIndex, endIndex, visitor);
        }
        BlockTree tree = treesByShape.computeIfAbsent(shape.name(), _ -> new BlockTree(dataset, shape, this, leafSize));
        return visitor -> tree.visitRange(startIndex, endIndex, visitor);
    }

    void visitRows(int startIndex, int endIndex, Selection.Visitor visitor) {
        for (int index = startIndex; index < endIndex; index++) {
            int position = getPosition(index);
            if (position >= 0) {
                visitor.visitRow(position);
            }
        }
    }
}
