package io.wharf.commit;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.index.IndexMaintenance.BuildOrder;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.projection.state.ProjectionMaintenance;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.TransactionChanges;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds one projection in steps, beside any writes and other builders. It pins the base version of the build until it is closed. A
 * builder that joins later reads that version from the history. One thread uses it.
 */
public final class ProjectionBuilder implements AutoCloseable {
    /** If the history lacks its base version, a build without a step for this long counts as abandoned, and starts again. */
    private static final Duration ABANDON_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final Database database;
    private final long tableId;
    private final long layoutId;
    private final BuildOrder order;
    private final ToLongFunction<Supplier<TransactionChanges>> committer;

    private @Nullable PinnedSnapshot base;

    /** The state of a build whose base version this builder cannot read, and when it first saw that state. */
    private @Nullable ProjectionBuild foreignBuild;

    private long foreignBuildNanos;

    /** {@code committer} runs a task that uploads a step, and commits the result. */
    public ProjectionBuilder(
            Database database,
            long tableId,
            long layoutId,
            BuildOrder order,
            ToLongFunction<Supplier<TransactionChanges>> committer) {
        this.database = database;
        this.tableId = tableId;
        this.layoutId = layoutId;
        this.order = order;
        this.committer = committer;
    }

    /** Starts a build from the newest version, in place of any unfinished one. Returns false after a conflict. */
    public boolean tryStartBuild() {
        return tryStartBuild(_ -> true);
    }

    /** Commits one step, or waits briefly for another builder. Returns false if the projection needs no build, or is dropped. */
    public boolean advanceBuild() {
        return advanceBuild(WorkShare.ALL);
    }

    /** The same for one of several nodes. Only the assigned one starts a build. */
    public boolean advanceBuild(WorkShare work) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            ProjectionMaintenance projection = findProjection(pin).orElse(null);
            if (projection == null || !projection.needsBuild()) {
                return false;
            }
            ProjectionBuild build = projection.getBuild();
            PinnedSnapshot pinnedBase = build == null ? null : tryPinBase(build);
            if (pinnedBase != null) {
                // After its own rows, a node takes those of the others from the opposite end, since one may be stalled.
                tryCommit(projection
                        .findBuildStep(pinnedBase.getState(), order, work)
                        .orElse(() -> projection.writeBuildStep(pinnedBase.getState(), BuildOrder.OLDEST_FIRST)));
            } else if (work.isAssignedNode() && (build == null || isAbandoned(build))) {
                var _ = tryStartBuild(newest -> newest.needsBuild() && Objects.equals(newest.getBuild(), build));
            } else {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
            return true;
        }
    }

    /** Commits one step of a merge. Returns false if none is due, or if the projection has at most {@code maxRunCount} runs. */
    public boolean advanceMerge(int maxRunCount) {
        close();
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            Optional<Supplier<TransactionChanges>> step = findProjection(pin)
                    .filter(projection -> projection.listRunIds().size() > maxRunCount)
                    .flatMap(projection -> projection.chooseMerge(Set.of()).flatMap(projection::findMergeStep));
            step.ifPresent(this::tryCommit);
            return step.isPresent();
        }
    }

    @Override
    public void close() {
        if (base != null) {
            base.close();
            base = null;
        }
    }

    private boolean tryStartBuild(Predicate<ProjectionMaintenance> needsStart) {
        close();
        base = database.acquireSnapshot(0, true);
        return findProjection(base)
                .filter(needsStart)
                .map(projection -> tryCommit(projection::createBuildStart))
                .orElse(true);
    }

    private Optional<ProjectionMaintenance> findProjection(PinnedSnapshot pin) {
        return ProjectionMaintenance.findProjection(pin.getState(), tableId, layoutId);
    }

    private @Nullable PinnedSnapshot tryPinBase(ProjectionBuild build) {
        if (base != null && base.getState().getVersion() == build.getBaseVersion()) {
            return base;
        }
        close();
        if (foreignBuild == null || foreignBuild.getBaseVersion() != build.getBaseVersion()) {
            try {
                base = database.getHistory().acquireSnapshot(build.getBaseVersion());
            } catch (WharfException exception) {
                if (exception.getSqlState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw exception;
                }
            }
        }
        return base;
    }

    private boolean isAbandoned(ProjectionBuild build) {
        if (!build.equals(foreignBuild)) {
            foreignBuild = build;
            foreignBuildNanos = System.nanoTime();
        }
        return System.nanoTime() - foreignBuildNanos > ABANDON_TIMEOUT.toNanos();
    }

    @CanIgnoreReturnValue
    private boolean tryCommit(Supplier<TransactionChanges> step) {
        try {
            var _ = committer.applyAsLong(step);
            return true;
        } catch (WharfException exception) {
            if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw exception;
            }
            return false;
        }
    }
}
