package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one sequence and shape, each computed on first use. With them, the cost of checking a window is
 * logarithmic in its row count. Thread-safe.
 */
final class BlockTree {
    private static final int FAN_OUT = 16;

    private final class Node {
        private final long start;
        private final long size;
        private final @Nullable AtomicReferenceArray<@Nullable Node> children;
        private volatile @Nullable Block block;

        Node(long start, long size) {
            this.start = start;
            this.size = size;
            this.children = size == leafSize ? null : new AtomicReferenceArray<>(FAN_OUT);
        }

        void visitRange(long startIndex, long endIndex, Selection.Visitor visitor) {
            long first = Math.max(start, startIndex);
            long end = Math.min(start + size, endIndex);
            if (end - first == size && visitor.visitBlock(getBlock())) {
                return;
            }
            if (children == null) {
                sequence.visitRows((int) first, (int) end, visitor);
                return;
            }
            long childSize = size / FAN_OUT;
            for (int index = (int) ((first - start) / childSize); start + index * childSize < end; index++) {
                getChild(children, index).visitRange(first, end, visitor);
            }
        }

        private Node getChild(AtomicReferenceArray<@Nullable Node> nodes, int index) {
            Node child = nodes.get(index);
            if (child != null) {
                return child;
            }
            Node created = new Node(start + index * (size / FAN_OUT), size / FAN_OUT);
            child = nodes.compareAndExchange(index, null, created);
            return child == null ? created : child;
        }

        private Block getBlock() {
            Block result = block;
            return result != null ? result : computeBlock();
        }

        private synchronized Block computeBlock() {
            Block existing = block;
            if (existing != null) {
                return existing;
            }
            Block result = new Block();
            if (children == null) {
                Shipment row = new Shipment(dataset);
                sequence.visitRows(
                        (int) start, (int) (start + size), position -> result.addRow(dataset, shape, row, position));
            } else {
                for (int index = 0; index < FAN_OUT; index++) {
                    result.addBlock(getChild(children, index).getBlock());
                }
            }
            block = result;
            return result;
        }
    }

    private final Dataset dataset;
    private final Shape shape;
    private final RowSequence sequence;
    private final int leafSize;
    private final Node root;

    BlockTree(Dataset dataset, Shape shape, RowSequence sequence, int leafSize) {
        this.dataset = dataset;
        this.shape = shape;
        this.sequence = sequence;
        this.leafSize = leafSize;
        long size = leafSize;
        while (size < Integer.MAX_VALUE) {
            size *= FAN_OUT;
        }
        this.root = new Node(0, size);
    }

    void visitRange(int startIndex, int endIndex, Selection.Visitor visitor) {
        root.visitRange(startIndex, endIndex, visitor);
    }
}
