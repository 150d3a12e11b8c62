package io.wharf.table.projection.state;

import io.wharf.table.TableSnapshot;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The projections of a snapshot, as queries use them. */
public final class ProjectionAccess {
    /**
     * The size of a projection, and the progress of its build.
     *
     * @param builtFraction the share of the table's rows that the build has read, or 1 if {@code isComplete}
     */
    public record Status(
            boolean isComplete,
            double builtFraction,
            int runCount,
            long entryCount,
            long sizeBytes,
            long pendingRowCount) {}

    private ProjectionAccess() {}

    /**
     * Returns a reader whose rows equal those of {@code table}, uncommitted ones included. Returns empty while the projection is
     * incomplete, and if the uncommitted changes are large.
     */
    public static Optional<ProjectionReader> findReader(TableSnapshot table, ProjectionLayout layout) {
        return Optional.empty();
    }

    /** {@code layout} is one of {@code table}. It reads no storage. */
    public static Status describeProjection(TableSnapshot table, ProjectionLayout layout) {
        StoredProjection projection =
                Objects.requireNonNull(((TableState) table).getProjections().findProjection(layout.getId()));
        ProjectionBuild build = projection.build();
        List<ProjectionRunRecord> runs = projection.runs().getRuns();
        double builtFraction = build == null ? 0 : (double) build.getReadRowCount() / build.getRowCount();
        return new Status(
                projection.isComplete(),
                projection.isComplete() ? 1 : builtFraction,
                runs.size(),
                runs.stream().mapToLong(RunRecords::countEntries).sum(),
                StoredRuns.listObjects(runs).stream()
                        .mapToLong(ObjectReference::getSizeBytes)
                        .sum(),
                projection.pending().rowCount());
    }
}
