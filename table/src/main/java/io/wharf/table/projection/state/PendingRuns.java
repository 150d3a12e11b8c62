package io.wharf.table.projection.state;

import io.wharf.table.TableStorage;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.MemoryRun;
import io.wharf.table.proto.PendingRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Turns the pending lists of one projection into runs in memory, when a query needs them. Successive snapshots share the runs, so a query
 * sorts only the commits since the last one. The runs of a group are merged like the digits of a binary counter. Thread-safe.
 */
final class PendingRuns {
    /** A larger merge runs in the background, so that no query waits for it. */
    private static final int MAX_FOREGROUND_ENTRY_COUNT = 8192;

    /**
     * The run of consecutive deltas.
     *
     * @param lastDelta identifies all of them by its identity, since two successors of one state may use the same numbers
     */
    record Slice(long firstNumber, long endNumber, PendingRows lastDelta, long weight, MemoryRun run) {
        @SuppressWarnings("ReferenceEquality")
        boolean belongsTo(PendingList pending) {
            return endNumber <= pending.getEndNumber() && pending.getDelta(endNumber - 1) == lastDelta;
        }
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final AtomicBoolean isMerging = new AtomicBoolean();

    /** The slices of the newest list that a query has read, and of the one before. */
    private volatile List<Slice> latest = List.of();

    private volatile List<Slice> previous = List.of();
    private volatile @Nullable Slice merged;

    /** Returns runs whose sum is that of {@code pending}. */
    List<MemoryRun> getRuns(TableStorage storage, ProjectionLayout layout, PendingList pending) {
        List<Slice> slices = pending.getSlices();
        if (slices == null) {
            // An old snapshot may need a whole group, for which the queries of new ones must not wait.
            slices = isOlderThanLatest(pending)
                    ? computeSlices(storage, layout, pending, false)
                    : advanceLatest(storage, layout, pending);
            pending.setSlices(slices);
        }
        return slices.stream().map(Slice::run).toList();
    }

    /** Releases the runs of the deltas before {@code number}, on a node whose queries no longer read the projection. */
    void releaseBefore(long number) {
        List<Slice> slices = latest;
        if (!slices.isEmpty() && slices.getLast().endNumber <= number) {
            latest = List.of();
            previous = List.of();
            merged = null;
        }
    }

    private boolean isOlderThanLatest(PendingList pending) {
        List<Slice> slices = latest;
        return !slices.isEmpty() && pending.getEndNumber() < slices.getLast().endNumber;
    }

    private List<Slice> advanceLatest(TableStorage storage, ProjectionLayout layout, PendingList pending) {
        lock.lock();
        try {
            List<Slice> slices = pending.getSlices();
            if (slices == null) {
                boolean isNewest = !isOlderThanLatest(pending);
                slices = computeSlices(storage, layout, pending, isNewest);
                pending.setSlices(slices);
                if (isNewest) {
                    previous = latest;
                    latest = slices;
                }
            }
            return slices;
        } finally {
            lock.unlock();
        }
    }

    private List<Slice> computeSlices(
            TableStorage storage, ProjectionLayout layout, PendingList pending, boolean mergesSlices) {
        List<Slice> known = new ArrayList<>(latest);
        known.addAll(previous);
        Slice mergedSlice = merged;
        if (mergedSlice != null) {
            known.add(mergedSlice);
        }
        long groupWeight = PendingList.getGroupWeight(storage);
        List<Slice> slices = new ArrayList<>();
        int groupStartIndex = 0;
        long weight = 0;
        for (long number = pending.getFirstNumber(); number < pending.getEndNumber(); ) {
            Slice slice = findLongestSlice(known, pending, number);
            slice = slice != null ? slice : createSlice(layout, pending, number, groupWeight - weight, groupWeight);
            slices.add(slice);
            number = slice.endNumber;
            weight += slice.weight;
            if (weight >= groupWeight) {
                groupStartIndex = slices.size();
                weight = 0;
            }
        }
        if (mergesSlices) {
            mergeLastSlices(storage, layout, slices.subList(groupStartIndex, slices.size()));
        }
        return List.copyOf(slices);
    }

    private static @Nullable Slice findLongestSlice(List<Slice> known, PendingList pending, long firstNumber) {
        Slice longest = null;
        for (Slice slice : known) {
            if (slice.firstNumber == firstNumber
                    && (longest == null || slice.endNumber > longest.endNumber)
                    && slice.belongsTo(pending)) {
                longest = slice;
            }
        }
        return longest;
    }

    /** The slice ends with the list, or with the delta that brings it to {@code maxWeight}. */
    private static Slice createSlice(
            ProjectionLayout layout, PendingList pending, long firstNumber, long maxWeight, long groupWeight) {
        long endNumber = firstNumber;
        long weight = 0;
        while (endNumber < pending.getEndNumber() && weight < maxWeight) {
            weight += pending.computeWeight(endNumber++, groupWeight);
        }
        return new Slice(
                firstNumber,
                endNumber,
                pending.getDelta(endNumber - 1),
                weight,
                pending.decodeRows(layout, firstNumber, endNumber).createRun(layout));
    }

    /** Merges the longest suffix of {@code group} whose first slice is at most as large as the others together. */
    private void mergeLastSlices(TableStorage storage, ProjectionLayout layout, List<Slice> group) {
        int foregroundIndex = group.size();
        int backgroundIndex = group.size();
        long entryCount = 0;
        for (int index = group.size() - 1; index >= 0; index--) {
            long sliceEntryCount = Math.max(1, group.get(index).run.getEntryCount());
            if (sliceEntryCount <= entryCount) {
                backgroundIndex = index;
                foregroundIndex = entryCount + sliceEntryCount <= MAX_FOREGROUND_ENTRY_COUNT ? index : foregroundIndex;
            }
            entryCount += sliceEntryCount;
        }
        if (backgroundIndex < foregroundIndex) {
            if (isMerging.compareAndSet(false, true)) {
                List<Slice> inputs = List.copyOf(group.subList(backgroundIndex, group.size()));
                var _ = storage.getComputeWorkers()
                        .submitTask(() -> mergeSlices(layout, inputs))
                        .whenComplete((slice, _) -> {
                            merged = slice;
                            isMerging.set(false);
                        });
            }
        } else if (foregroundIndex < group.size()) {
            List<Slice> inputs = group.subList(foregroundIndex, group.size());
            Slice slice = mergeSlices(layout, inputs);
            inputs.clear();
            group.add(slice);
        }
    }

    private static Slice mergeSlices(ProjectionLayout layout, List<Slice> inputs) {
        return new Slice(
                inputs.getFirst().firstNumber,
                inputs.getLast().endNumber,
                inputs.getLast().lastDelta,
                inputs.stream().mapToLong(Slice::weight).sum(),
                MemoryRun.mergeRuns(
                        layout.getShape(), inputs.stream().map(Slice::run).toList()));
    }
}
