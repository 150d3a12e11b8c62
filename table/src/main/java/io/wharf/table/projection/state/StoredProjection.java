package io.wharf.table.projection.state;

import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.projection.run.StoredRun;
import io.wharf.table.proto.ProjectionBuild;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One projection at one version. Its content is the sum of {@link #listVisibleRuns} and {@code pending}.
 *
 * @param isComplete whether the content equals the table. Otherwise it does so after a build
 * @param build the unfinished build, if any
 * @param editCount the number of {@link ProjectionEdits} and time floors so far
 */
record StoredProjection(
        ProjectionLayout layout,
        StoredRuns runs,
        PendingList pending,
        boolean isComplete,
        @Nullable ProjectionBuild build,
        long editCount,
        ChangeCounts changeCounts) {
    /** The table's change count after the last write with a time floor, and after the last one with a floor or with runs. */
    record ChangeCounts(long floor, long upload) {}

    /** What the end of the build does with a run. No merge has inputs of different roles. */
    enum RunRole {
        KEPT,
        REPLACED,
        BUILT
    }

    static StoredProjection createEmpty(ProjectionLayout layout, boolean isComplete) {
        return new StoredProjection(
                layout, StoredRuns.EMPTY, PendingList.createEmpty(0), isComplete, null, 0, new ChangeCounts(0, 0));
    }

    StoredProjection withLayout(ProjectionLayout newLayout) {
        return new StoredProjection(newLayout, runs, pending, isComplete, build, editCount, changeCounts);
    }

    StoredProjection withContent(StoredRuns newRuns, PendingList newPending) {
        return new StoredProjection(layout, newRuns, newPending, isComplete, build, editCount, changeCounts);
    }

    /** Ends the build if {@code newBuild} has no remaining row ids. */
    StoredProjection withBuild(ProjectionBuild newBuild) {
        if (newBuild.getFirstRowId() < newBuild.getEndRowId()) {
            return new StoredProjection(layout, runs, pending, isComplete, newBuild, editCount, changeCounts);
        }
        return new StoredProjection(
                layout,
                runs.removeRuns(newBuild.getReplacedRunIdsList()),
                pending.removePrefix(Math.max(pending.getFirstNumber(), newBuild.getReplacedEndNumber())),
                true,
                null,
                editCount,
                changeCounts);
    }

    StoredProjection discardContent() {
        return new StoredProjection(
                layout,
                StoredRuns.EMPTY,
                pending.removePrefix(pending.getEndNumber()),
                false,
                null,
                editCount,
                changeCounts);
    }

    boolean needsBuild() {
        return !isComplete || build != null;
    }

    List<StoredRun> listVisibleRuns() {
        return build == null
                ? runs.getRuns()
                : runs.getRuns().stream()
                        .filter(run -> findRole(run.getRecord().getId()) != RunRole.BUILT)
                        .toList();
    }

    RunRole findRole(long runId) {
        if (build != null && build.getBuiltRunIdsList().contains(runId)) {
            return RunRole.BUILT;
        }
        return build != null && build.getReplacedRunIdsList().contains(runId) ? RunRole.REPLACED : RunRole.KEPT;
    }

    /** Returns the number beyond which a refresh may not reach, since it would mix rows that a build replaces with later ones. */
    long getRefreshLimit() {
        return hasReplacedPendingRows() ? Objects.requireNonNull(build).getReplacedEndNumber() : pending.getEndNumber();
    }

    boolean hasReplacedPendingRows() {
        return build != null && pending.getFirstNumber() < build.getReplacedEndNumber();
    }

    /** Notes that the write with {@code changeCount} has added runs. */
    StoredProjection recordUpload(long changeCount) {
        return new StoredProjection(
                layout, runs, pending, isComplete, build, editCount, new ChangeCounts(changeCounts.floor, changeCount));
    }

    /** Returns whether the content at {@code changeCount}, when the pending list ended at {@code endNumber}, is separate from that of later writes. */
    boolean separatesLaterWrites(long changeCount, long endNumber) {
        return changeCounts.upload <= changeCount
                && pending.getFirstNumber() <= endNumber
                && (build == null || build.getReplacedEndNumber() <= endNumber);
    }

    /** Drops the entries before {@code time} from all runs, from the pending items before {@code endNumber}, and from the later steps of the build. */
    StoredProjection raiseTimeFloor(long time, long endNumber, long changeCount) {
        return new StoredProjection(
                layout,
                runs.replaceRecords(RunRecords.dropEntriesBefore(runs.getRecords(), time)),
                pending.raiseTimeFloor(time, endNumber),
                isComplete,
                build == null
                        ? null
                        : build.toBuilder()
                                .setTimeFloor(build.hasTimeFloor() ? Math.max(time, build.getTimeFloor()) : time)
                                .build(),
                editCount + 1,
                new ChangeCounts(changeCount, changeCount));
    }

    StoredProjection countEdit() {
        return new StoredProjection(layout, runs, pending, isComplete, build, editCount + 1, changeCounts);
    }
}
