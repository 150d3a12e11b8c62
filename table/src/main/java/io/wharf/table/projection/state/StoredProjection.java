package io.wharf.table.projection.state;

import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.ProjectionBuild;
import org.jspecify.annotations.Nullable;

/**
 * One projection at one version. Its content is the sum of {@code runs} and {@code pending}.
 *
 * @param isComplete whether the content equals the table. Otherwise it lacks the remaining rows of {@code build}
 * @param build null if the projection is complete, or if its build has not started
 * @param editCount the number of {@link ProjectionEdits} so far
 * @param pendingRuns a cache that all versions share
 */
record StoredProjection(
        ProjectionLayout layout,
        StoredRuns runs,
        PendingList pending,
        boolean isComplete,
        @Nullable ProjectionBuild build,
        long editCount,
        PendingRuns pendingRuns) {
    static StoredProjection createEmpty(ProjectionLayout layout, boolean isComplete) {
        return new StoredProjection(
                layout, StoredRuns.EMPTY, PendingList.createEmpty(0), isComplete, null, 0, new PendingRuns());
    }

    StoredProjection withLayout(ProjectionLayout newLayout) {
        return new StoredProjection(newLayout, runs, pending, isComplete, build, editCount, pendingRuns);
    }

    StoredProjection withContent(StoredRuns newRuns, PendingList newPending) {
        return new StoredProjection(layout, newRuns, newPending, isComplete, build, editCount, pendingRuns);
    }

    /** The result is complete if {@code newBuild} has no remaining row ids. */
    StoredProjection withBuild(ProjectionBuild newBuild) {
        boolean isFinished = newBuild.getFirstRowId() >= newBuild.getEndRowId();
        return new StoredProjection(
                layout, runs, pending, isFinished, isFinished ? null : newBuild, editCount, pendingRuns);
    }

    StoredProjection countEdit() {
        return new StoredProjection(layout, runs, pending, isComplete, build, editCount + 1, pendingRuns);
    }
}
