package io.wharf.table.merge;

import io.wharf.table.proto.MergeShareHeader;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Divides one step of a merge among nodes. Each node computes the same tasks from the state, runs its <b>share</b> of them, and commits
 * the parts. Those are staged in the output run, where no query reads them, until all shares have arrived. See
 * journal/parallel-maintenance.md.
 *
 * @param staged the shares of the next step that are committed
 */
public record MergeShares(List<MergeShareHeader> staged) {
    /** The same on all nodes. It is a multiple of common numbers of threads. */
    public static final int TASKS_PER_SHARE = 24;

    /** The other nodes learn of a merge from its first step, which is therefore short. */
    public static final int FIRST_STEP_TASK_COUNT = 8;

    /** A merge with the entries of fewer data files takes a few seconds on one node. */
    public static final int MIN_DIVIDED_FILE_COUNT = 64;

    /** Returns the number of shares of the next step, which stays the same while nodes join and leave. */
    public int countShares(WorkShare work) {
        return staged.isEmpty() ? work.nodeCount() : staged.getFirst().getCount();
    }

    public boolean isComplete() {
        return !staged.isEmpty() && staged.size() == staged.getFirst().getCount();
    }

    /** Returns a share of {@code work} that is not staged, without its plan id. */
    public Optional<MergeShareHeader> findMissingShare(WorkShare work) {
        return IntStream.range(0, countShares(work))
                .filter(number -> work.hasUnit(number) && !hasShare(number))
                .mapToObj(number -> MergeShareHeader.newBuilder()
                        .setNumber(number)
                        .setCount(countShares(work))
                        .build())
                .findFirst();
    }

    /** Returns whether {@code share} has the plan of the staged shares, and is not among them. */
    public boolean acceptsShare(MergeShareHeader share) {
        return !hasShare(share.getNumber())
                && staged.stream()
                        .allMatch(other ->
                                other.getPlanId() == share.getPlanId() && other.getCount() == share.getCount());
    }

    private boolean hasShare(int number) {
        return staged.stream().anyMatch(share -> share.getNumber() == number);
    }

    /** Returns the consecutive tasks of {@code share}. The last share has at least one. */
    public static <T> List<T> selectTasks(List<T> tasks, MergeShareHeader share) {
        return tasks.subList(
                share.getNumber() * tasks.size() / share.getCount(),
                (share.getNumber() + 1) * tasks.size() / share.getCount());
    }
}
