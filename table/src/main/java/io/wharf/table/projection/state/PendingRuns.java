package io.wharf.table.projection.state;

import io.wharf.table.TableStorage;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.MemoryRun;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Turns a pending list into runs in memory, one for each of its largest blocks. A node computes the run of a block once, for the snapshots
 * of all ages. A query sorts only the small blocks that no other has sorted. It leaves each merge to the background, and reads the smaller
 * blocks meanwhile.
 */
record PendingRuns(TableStorage storage, ProjectionLayout layout, PendingList pending) {
    /** A block with at most this many rows is sorted, instead of merged from smaller ones. */
    private static final int MAX_SORTED_ROW_COUNT = 1024;

    /** A larger block is about to be refreshed, and is not merged. */
    private static final int MAX_MERGED_ROW_COUNT = 1 << 18;

    /** The run of one block. Soft, since the memory pool counts only the deltas. Thread-safe. */
    static final class Memo {
        /** Completes when the thread that computes the run stops. All waiters wake at once, where a lock would pass from one to the next. */
        private final AtomicReference<@Nullable CompletableFuture<Void>> computation = new AtomicReference<>();

        private final AtomicBoolean isScheduled = new AtomicBoolean();
        private volatile @Nullable SoftReference<MemoryRun> run;

        /** Takes the run of {@code original}, if it has one, without the entries before {@code time}. */
        void inheritRun(Memo original, long time) {
            MemoryRun originalRun = original.findRun();
            if (originalRun != null) {
                run = new SoftReference<>(originalRun.dropEntriesBefore(time));
            }
        }

        private @Nullable MemoryRun findRun() {
            SoftReference<MemoryRun> reference = run;
            return reference == null ? null : reference.get();
        }
    }

    private record Block(long start, int level, Memo memo) {
        long getEnd() {
            return start + PendingList.getBlockSize(level);
        }
    }

    /** Returns runs whose sum is that of the list. */
    List<MemoryRun> getRuns() {
        List<MemoryRun> runs = new ArrayList<>();
        List<Block> busyBlocks = new ArrayList<>(0);
        for (long start = pending.getFirstNumber(); start < pending.getEndNumber(); ) {
            int level = PendingList.findAlignedLevel(start);
            while (start + PendingList.getBlockSize(level) > pending.getEndNumber()) {
                level--;
            }
            collectRuns(getBlock(start, level), runs, busyBlocks);
            start += PendingList.getBlockSize(level);
        }
        busyBlocks.forEach(block -> runs.add(awaitRun(block)));
        return runs;
    }

    /** It skips the blocks that others are sorting, so concurrent queries on a new node divide the work. */
    private void collectRuns(Block block, List<MemoryRun> runs, List<Block> busyBlocks) {
        MemoryRun run = block.memo.findRun();
        if (run != null) {
            runs.add(run);
        } else if (!isSorted(block)) {
            listChildren(block).forEach(child -> collectRuns(child, runs, busyBlocks));
            scheduleMerge(block);
        } else if (block.memo.computation.get() != null) {
            busyBlocks.add(block);
        } else {
            runs.add(awaitRun(block));
        }
    }

    private void scheduleMerge(Block block) {
        if (pending.countRows(block.start, block.getEnd()) <= MAX_MERGED_ROW_COUNT
                && !block.memo.isScheduled.getAndSet(true)) {
            var _ = storage.getComputeWorkers()
                    .submitTask(() -> awaitRun(block))
                    .whenComplete((_, _) -> block.memo.isScheduled.set(false));
        }
    }

    /** Computes the run unless another thread does. If that thread fails or is cancelled, the next one starts again. */
    private MemoryRun awaitRun(Block block) {
        CompletableFuture<Void> computation = new CompletableFuture<>();
        for (CompletableFuture<Void> other;
                (other = block.memo.computation.compareAndExchange(null, computation)) != null; ) {
            other.join();
            MemoryRun run = block.memo.findRun();
            if (run != null) {
                return run;
            }
        }
        try {
            MemoryRun run = block.memo.findRun();
            if (run == null) {
                run = isSorted(block)
                        ? pending.decodeRows(layout, block.start, block.getEnd())
                                .createRun(layout)
                        : MemoryRun.mergeRuns(
                                layout.getShape(),
                                listChildren(block).stream().map(this::awaitRun).toList());
                block.memo.run = new SoftReference<>(run);
            }
            return run;
        } finally {
            block.memo.computation.set(null);
            computation.complete(null);
        }
    }

    private boolean isSorted(Block block) {
        return block.level == 0 || pending.countRows(block.start, block.getEnd()) <= MAX_SORTED_ROW_COUNT;
    }

    private List<Block> listChildren(Block block) {
        List<Block> children = new ArrayList<>(4);
        for (long start = block.start;
                start < block.getEnd();
                start = children.getLast().getEnd()) {
            children.add(getBlock(start, block.level - 1));
        }
        return children;
    }

    private Block getBlock(long start, int level) {
        return new Block(start, level, pending.getMemo(start, level));
    }
}
