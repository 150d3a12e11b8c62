package io.wharf.table.projection.state;

import io.wharf.common.WharfException;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.run.ProjectionRun;
import io.wharf.table.projection.run.RunReader;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The projections of a snapshot, as queries use them. */
public final class ProjectionAccess {
    /**
     * The size of a projection, and the progress of its build.
     *
     * @param builtFraction the share of the table's rows that the build has read, or 1 if none is due. A complete projection may be being rebuilt
     */
    public record Status(
            boolean isComplete,
            double builtFraction,
            int runCount,
            long entryCount,
            long sizeBytes,
            long pendingRowCount) {}

    /** Each query of a transaction sorts its uncommitted changes again. */
    private static final int MAX_UNCOMMITTED_ROW_COUNT = 50_000;

    private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

    private ProjectionAccess() {}

    /**
     * Returns a reader whose rows equal those of {@code table} of {@code snapshot}, uncommitted ones included. Returns empty while the projection is
     * incomplete, if the uncommitted changes are large, and if this node lacks the memory for the expressions of a pending row.
     */
    public static Optional<ProjectionReader> findReader(
            DatabaseSnapshot snapshot, TableSnapshot table, ProjectionLayout layout) {
        try {
            return openReader(snapshot, table, layout);
        } catch (WharfException failure) {
            if (ProjectionLayout.isOversizedRow(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static Optional<ProjectionReader> openReader(
            DatabaseSnapshot snapshot, TableSnapshot table, ProjectionLayout layout) {
        if (!(table instanceof TableState state)) {
            return Optional.empty();
        }
        TableProjections projections = state.getProjections();
        StoredProjection projection = projections.findProjection(layout.getId());
        if (projection == null || !projection.isComplete()) {
            return Optional.empty();
        }
        TableStorage storage = ((DatabaseState) snapshot).getStorage();
        List<ProjectionRun> runs = new ArrayList<>(projection.listVisibleRuns());
        if (state.getTree() != projections.getAnchor()) {
            Optional<InlineRows> uncommitted = readDifference(storage, state, projection.layout());
            if (uncommitted.isEmpty()) {
                return Optional.empty();
            }
            runs.add(uncommitted.get().createRun(projection.layout()));
        }
        runs.addAll(new PendingRuns(storage, projection.layout(), projection.pending()).getRuns());
        return Optional.of(new RunReader(storage, projection.layout().getShape(), runs));
    }

    /** Returns the rows of {@code table} minus those of its anchor, or empty if they are too many. */
    private static Optional<InlineRows> readDifference(
            TableStorage storage, TableState table, ProjectionLayout layout) {
        return TreeDifferences.findChanges(
                        table, table.getProjections().getAnchor(), table.getTree(), MAX_UNCOMMITTED_ROW_COUNT)
                .filter(changes -> ChangedRows.countRows(changes) <= MAX_UNCOMMITTED_ROW_COUNT
                        && ChangedRows.estimateSizeBytes(changes, layout.getInputColumns()) <= MAX_UNCOMMITTED_BYTES)
                .map(changes -> InlineRows.readRows(storage, table, layout.getInputColumns(), changes));
    }

    /** {@code layout} is one of {@code table}. It reads no storage. */
    public static Status describeProjection(TableSnapshot table, ProjectionLayout layout) {
        StoredProjection projection =
                Objects.requireNonNull(((TableState) table).getProjections().findProjection(layout.getId()));
        ProjectionBuild build = projection.build();
        List<ProjectionRunRecord> runs = projection.runs().getRecords();
        double builtFraction = build == null ? 0 : (double) build.getReadRowCount() / build.getRowCount();
        return new Status(
                projection.isComplete(),
                projection.needsBuild() ? builtFraction : 1,
                runs.size(),
                runs.stream().mapToLong(RunRecords::countEntries).sum(),
                StoredRuns.listObjects(runs).stream()
                        .mapToLong(ObjectReference::getSizeBytes)
                        .sum(),
                projection.pending().getRowCount());
    }
}
