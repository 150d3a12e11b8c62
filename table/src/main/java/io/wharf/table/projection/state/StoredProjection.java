package io.wharf.table.projection.state;

import io.wharf.table.projection.ProjectionLayout;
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
 * @param editCount the number of {@link ProjectionEdits} so far
 */
record StoredProjection(
        ProjectionLayout layout,
        StoredRuns runs,
        PendingList pending,
        boolean isComplete,
        @Nullable ProjectionBuild build,
        long editCount) {
    /** What the end of the build does with a run. No merge has inputs of different roles. */
    enum RunRole {
        KEPT,
        REPLACED,
        BUILT
    }

    static StoredProjection createEmpty(ProjectionLayout layout, boolean isComplete) {
        return new StoredProjection(layout, StoredRuns.EMPTY, PendingList.createEmpty(0), isComplete, null, 0);
    }

    StoredProjection withLayout(ProjectionLayout newLayout) {
        return new StoredProjection(newLayout, runs, pending, isComplete, build, editCount);
    }

    StoredProjection withContent(StoredRuns newRuns, PendingList newPending) {
        return new StoredProjection(layout, newRuns, newPending, isComplete, build, editCount);
    }

    /** Ends the build if {@code newBuild} has no remaining row ids. */
    StoredProjection withBuild(ProjectionBuild newBuild) {
        if (newBuild.getFirstRowId() < newBuild.getEndRowId()) {
            return new StoredProjection(layout, runs, pending, isComplete, newBuild, editCount);
        }
        return new StoredProjection(
                layout,
                runs.removeRuns(newBuild.getReplacedRunIdsList()),
                pending.removePrefix(Math.max(pending.getFirstNumber(), newBuild.getReplacedEndNumber())),
                true,
                null,
                editCount);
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

    StoredProjection countEdit() {
        return new StoredProjection(layout, runs, pending, isComplete, build, editCount + 1);
    }
}
